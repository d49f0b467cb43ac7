package wire

import (
	"encoding/hex"
	"net/netip"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestTheProtocolPageHasTheRightVectors(t *testing.T) {
	page, err := os.ReadFile("../../docs/protocol.md")
	if err != nil {
		t.Fatal(err)
	}
	want := map[string][]byte{"camera-key": testKey.bytes[:], "relay-key": relayKey.bytes[:]}
	for name, example := range examples() {
		want[name] = example.Append(nil, &testKey)
	}
	writer := BundleWriter{Serial: 9}
	for i, name := range []string{"first-report", "first-report"} {
		addr := netip.AddrPortFrom(netip.MustParseAddr("10.0.0.21"), uint16(5000+i))
		writer.Add(KindGathered, &relayKey, Item{Addr: addr, Held: 20 * time.Millisecond, Datagram: want[name]})
	}
	want["gathered"] = writer.Seal(&relayKey)

	for name, bytes := range want {
		_, section, _ := strings.Cut(string(page), "\n### "+name+"\n")
		block := regexp.MustCompile("(?s)```\n(.*?)```").FindStringSubmatch(section)
		if block == nil || strings.Join(strings.Fields(block[1]), "") != hex.EncodeToString(bytes) {
			t.Errorf("the page should give %s as %x", name, bytes)
		}
	}
}
