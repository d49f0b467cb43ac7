#!/bin/sh
# Installs or upgrades Tidegate on this machine, from an unpacked release. Run it as root.
#
#   install.sh             the binary and the systemd units; restarts any Tidegate service that runs
#   install.sh DIRECTORY   also makes this machine the node whose directory that is, and starts it
#
# DESTDIR, if set, is put before every path.
set -eu
release=$(dirname "$0")
node=${1:-}
root=${DESTDIR:-}
home=$root/var/lib/tidegate

if [ -n "$node" ] && [ ! -f "$node/controller.yaml" ]; then
  echo "$node is not a node's directory: it has no controller.yaml" >&2
  exit 2
fi
if [ -n "$node" ] && [ -e "$home/controller.yaml" ]; then
  echo "this machine is already a node; to give that up, stop tidegate-controller and move $home away" >&2
  exit 2
fi

id tidegate >/dev/null 2>&1 || useradd --system --user-group --home-dir /var/lib/tidegate --shell /usr/sbin/nologin tidegate
mkdir -p "$root/usr/local/bin" "$root/etc/systemd/system" "$root/etc/tidegate"
chown root:tidegate "$root/etc/tidegate"
chmod 750 "$root/etc/tidegate" # devices' keys
install -m 755 "$release/tidegate" "$root/usr/local/bin/tidegate.new"
mv "$root/usr/local/bin/tidegate.new" "$root/usr/local/bin/tidegate"
install -m 644 "$release"/systemd/*.service "$root/etc/systemd/system"
systemctl daemon-reload
systemctl try-restart 'tidegate-*.service'

if [ -n "$node" ]; then
  mkdir -p "$home"
  chmod 700 "$home"
  mv "$node"/* "$home" # leaves no second copy of the secrets
  rmdir "$node"
  chown -R tidegate:tidegate "$home"
  systemctl enable --now tidegate-controller
fi
