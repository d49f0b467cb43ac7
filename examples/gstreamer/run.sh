#!/usr/bin/env bash
# Four x264 cameras share a real 10 Mbps queue, which drops to 6 Mbps. Later the meter is killed.
# It all happens in namespaces of its own, so it needs no root and leaves nothing behind.
#
# Usage: run.sh PATH_TO_TIDEGATE
set -euo pipefail

tidegate=$(realpath "${1:?usage: run.sh PATH_TO_TIDEGATE}")
here=$(dirname "$(realpath "$0")")
if [ $$ != 1 ]; then
	exec unshare --map-root-user --net --mount --pid --fork --kill-child "$0" "$tidegate"
fi
export PATH=$PATH:/usr/sbin:/sbin
mount -t tmpfs tmpfs /run
cd /run
trap '[ $? = 0 ] || tail -n 5 ./*.log >&2' EXIT

# station (10.1.0.2) --- router, with the queue --- this namespace: the detection site (10.2.0.2)
ip netns add station
ip netns add router
ip link add lan netns station type veth peer lan netns router
ip link add uplink type veth peer uplink netns router
plug() { # DEVICE ADDRESS [ip's options]
	ip "${@:3}" link set lo up
	ip "${@:3}" address add "$2/24" dev "$1"
	ip "${@:3}" link set "$1" up
}
plug lan 10.1.0.2 -n station
plug lan 10.1.0.1 -n router
plug uplink 10.2.0.1 -n router
plug uplink 10.2.0.2
ip -n station route add default via 10.1.0.1
ip route add default via 10.2.0.1
ip netns exec router sh -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'
capacity() { tc -n router qdisc replace dev uplink root tbf rate "$1" burst 3000 limit 250000; }
queue() { tc -n router -json -s qdisc show dev uplink | grep -oE '"(backlog|drops)":[0-9]+' | paste -sd,; }
capacity 10mbit

printf 'name,max_mbps\nharbour,20\n' >stations.csv
printf 'station,name,weight\nharbour,1,4\nharbour,2,2\nharbour,3,1\nharbour,4,1\n' >cameras.csv
"$tidegate" init --node n1=10.2.0.2 --replicas 1 --stations stations.csv --cameras cameras.csv >init.log
keys=cluster/stations/harbour

"$tidegate" controller --config cluster/nodes/n1/controller.yaml 2>controller.log &
"$tidegate" meter --config $keys/meter.yaml --capture uplink 2>meter.log &
meter=$!
disown
ip netns exec station "$tidegate" relay --config $keys/relay.yaml 2>relay.log &
shares=(0.75 1 0.75 1)
for n in 1 2 3 4; do
	ip netns exec station "$tidegate" agent --config $keys/cameras/$n.yaml --relay 10.1.0.2:7410 \
		--detector 10.2.0.2:600$n --rtp 127.0.0.1:500$n --api 127.0.0.1:750$n 2>agent-$n.log &
	ip netns exec station "$here/encoder.py" 500$n 750$n "${shares[n - 1]}" 2>encoder-$n.log &
done

"$here/detector.py" 50 6001 6002 6003 6004 | while read -r line; do
	echo "${line%\}}, $(queue)}"
	case $line in
	'{"second": 25,'*)
		echo "the link drops to 6 Mbps"
		capacity 6mbit
		;;
	'{"second": 40,'*)
		echo "the meter is killed"
		kill -KILL $meter
		;;
	esac
done
