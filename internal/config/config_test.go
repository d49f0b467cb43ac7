package config_test

import (
	"bytes"
	"crypto/tls"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/wire"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func nodes(t *testing.T, flags ...string) ([]directory.Node, error) {
	specs := make([]config.NodeSpec, len(flags))
	for i, flag := range flags {
		if err := specs[i].UnmarshalText([]byte(flag)); err != nil {
			return nil, err
		}
	}
	return config.Nodes(t.Context(), specs)
}

func written(t *testing.T) (dir string, cluster config.Cluster) {
	wish := directory.Wish{
		Stations: []directory.StationRow{{Name: "../up", MaxMbps: new(9.0)}},
		Cameras:  []directory.CameraRow{{Station: "../up", Name: "a/b"}},
	}
	state := must(directory.Start(directory.NewCluster(must(nodes(t, "n1=192.0.2.1", "n2=192.0.2.2:7500,zone=b")), 3, 0), wish))
	dir, cluster = t.TempDir(), config.Cluster{Secrets: must(config.NewSecrets()), State: state,
		Listen: func(n directory.Node) config.Listen { return config.ListenOn(n, false) }}
	if err := cluster.Write(dir); err != nil {
		t.Fatal(err)
	}
	return dir, cluster
}

func TestANewClusterIsPrivateAndCannotBeOverwritten(t *testing.T) {
	dir, cluster := written(t)
	if err := config.WriteDevices(dir, must(config.Devices(cluster.Secrets.Cluster, cluster.State, cluster.State.Live()))); err != nil {
		t.Fatal(err)
	}
	camera := must(config.LoadDevice(filepath.Join(dir, "stations", "..%2Fup", "cameras", "a%2Fb.yaml"), config.CameraRole))
	if _, err := config.LoadDevice(filepath.Join(dir, "stations", "..%2Fup", "meter.yaml"), config.RelayRole); err == nil || !strings.Contains(err.Error(), `"meter"`) {
		t.Errorf("a meter's settings for a relay: %v", err)
	}
	if camera.Key != cluster.Secrets.Cluster.CameraKey(1, 1, 0) || len(camera.Controllers) != 2 {
		t.Errorf("got %+v", camera)
	}
	if node := must(config.LoadController(filepath.Join(config.NodeDir(dir, "n2"), config.ControllerFile))); node.Listen.API.String() != "127.0.0.1:7580" {
		t.Errorf("the API is on %s", node.Listen.API)
	}
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if path != dir && (must(entry.Info()).Mode().Perm()&0o077 != 0 || entry.Name() == config.AuthorityKeyFile && filepath.Dir(path) != dir) {
			t.Errorf("%s is exposed", path)
		}
		return err
	})
	if err != nil || cluster.Write(dir) == nil {
		t.Errorf("it was overwritten, or %v", err)
	}
}

func TestMistakenNodesAreNamed(t *testing.T) {
	for want, flags := range map[string][]string{
		"is not NAME=HOST":    {"192.0.2.1"},
		"a flag of its own":   {"a=192.0.2.1,b=192.0.2.2"},
		"use letters":         {"../a=192.0.2.1"},
		"not a usable port":   {"a=192.0.2.1:65500"},
		"two nodes are named": {"a=192.0.2.1", "A=192.0.2.2"},
		"are both at":         {"a=192.0.2.1", "b=192.0.2.1:7400"},
		"loopback":            {"a=127.0.1.1", "b=192.0.2.1"},
		"others reach it":     {"a=0.0.0.0"},
	} {
		if _, err := nodes(t, flags...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: got %v, want %s", flags, err, want)
		}
	}
}

func TestMistakenSettingsAreNamed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "c.yaml")
	for text, want := range map[string]string{"version: 2": "version is 2", "": "version is 0", "version: 1\nlisen: {}": "line 2: field lisen", "version: 1": "required"} {
		if err := config.WriteFile(path, []byte(text)); err != nil {
			t.Fatal(err)
		}
		if _, err := config.LoadController(path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func TestRenewalKeepsTheNamesAndChangesTheKey(t *testing.T) {
	dir, _ := written(t)
	file := filepath.Join(config.NodeDir(dir, "n2"), config.CertificateFile)
	old := must(tls.LoadX509KeyPair(file, file)).Leaf
	if files := must(config.Renew(dir)); len(files) != 2 {
		t.Errorf("renewed %v", files)
	}
	renewed := must(tls.LoadX509KeyPair(file, file)).Leaf
	if renewed.VerifyHostname("192.0.2.2") != nil || renewed.Subject.CommonName != config.NodeIdentity(2) || reflect.DeepEqual(renewed.PublicKey, old.PublicKey) {
		t.Errorf("got a certificate for %v and %v, or the old key", renewed.DNSNames, renewed.IPAddresses)
	}
}

func TestABackupReadsBackUnlessItIsDamaged(t *testing.T) {
	dir, cluster := written(t)
	path := filepath.Join(dir, "backup")
	if err := config.SaveBackup(path, cluster.Secrets, directory.Encode(cluster.State)); err != nil {
		t.Fatal(err)
	}
	if secrets, state, err := config.LoadBackup(path); err != nil || secrets != cluster.Secrets || !reflect.DeepEqual(state, cluster.State) {
		t.Fatalf("got %+v, %v", state, err)
	}
	whole, secret := must(os.ReadFile(path)), must(cluster.Secrets.Cluster.MarshalText())
	for _, damaged := range [][]byte{whole[:len(whole)/2], bytes.Replace(whole, secret, bytes.Repeat([]byte("0"), len(secret)), 1)} {
		if err := config.WriteFile(path, damaged); err != nil {
			t.Fatal(err)
		}
		if _, _, err := config.LoadBackup(path); err == nil {
			t.Error("a damaged backup was read")
		}
	}
	if config.SaveBackup(filepath.Join(dir, config.AuthorityKeyFile), cluster.Secrets, nil) == nil {
		t.Error("a backup replaced another file")
	}
}

func TestAnyNameMakesAFileAndOnlyVoidKeysAreRemoved(t *testing.T) {
	dir, long := t.TempDir(), strings.Repeat("駅", directory.MaxNameLength-1)
	device := config.Device{Version: config.Version, Role: config.CameraRole, Station: long, Key: new(wire.Secret).MeterKey(1), Controllers: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7400")}}
	write := func(names ...string) []string {
		station := config.StationDevices{Meter: device, Relay: device}
		for _, device.Camera = range names {
			station.Cameras = append(station.Cameras, device)
		}
		if err := config.WriteDevices(dir, []config.StationDevices{station}); err != nil {
			t.Fatal(err)
		}
		return must(filepath.Glob(dir + "/stations/*/cameras/*"))
	}
	files := write(long+"1", long+"2", "gone")
	if len(files) != 3 {
		t.Fatalf("got %q", files)
	}
	if err := config.WriteFile(files[0]+".old", must(os.ReadFile(files[0]))); err != nil {
		t.Fatal(err)
	}
	if files = write(long+"1", long+"2"); len(files) != 3 || filepath.Base(files[0]) != "gone.yaml.old" {
		t.Errorf("got %q", files)
	}
}
