package tap

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/pion/rtp"
	"golang.org/x/sys/unix"

	"example.com/tidegate/internal/meter"
	"example.com/tidegate/internal/stamp"
)

// ipPacket is the start of a packet of 1,200 bytes, as the ring keeps it.
func ipPacket(t testing.TB, version int, protocol byte, stationID uint32) []byte {
	header := rtp.Header{Version: 2, SequenceNumber: 9}
	if err := (stamp.Stamp{Station: stationID, Camera: 4, Sent: time.Second}).Set(&header); err != nil {
		t.Fatal(err)
	}
	payload, _ := header.Marshal()
	if version == 4 {
		ip := make([]byte, ipv4HeaderSize+udpHeaderSize)
		ip[0], ip[9] = 0x45, protocol
		binary.BigEndian.PutUint16(ip[2:], 1200)
		return append(ip, payload...)
	}
	ip := make([]byte, ipv6HeaderSize+udpHeaderSize)
	ip[0], ip[6] = 0x60, protocol
	binary.BigEndian.PutUint16(ip[4:], 1200-ipv6HeaderSize)
	return append(ip, payload...)
}

func TestOnlyStampedRTPOfOurStationsIsMeasured(t *testing.T) {
	tap := Tap{stations: map[uint32]*station{3: {}}}
	for _, version := range []int{4, 6} {
		want := meter.Arrival{Sent: time.Second, Source: 4, Size: 1200, Counter: 9}
		if got, ok := tap.parse(ipPacket(t, version, unix.IPPROTO_UDP, 3)); !ok || got.Arrival != want {
			t.Errorf("IPv%d: %+v, want %+v", version, got, want)
		}
		for _, other := range [][]byte{ipPacket(t, version, unix.IPPROTO_TCP, 3), ipPacket(t, version, unix.IPPROTO_UDP, 8)} {
			if _, ok := tap.parse(other); ok {
				t.Errorf("IPv%d: %x was measured", version, other)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(ipPacket(f, 4, unix.IPPROTO_UDP, 3))
	f.Add(ipPacket(f, 6, unix.IPPROTO_UDP, 3))
	tap := Tap{stations: map[uint32]*station{3: {}}}
	f.Fuzz(func(t *testing.T, packet []byte) {
		if got, ok := tap.parse(packet); ok && got.station != tap.stations[3] {
			t.Errorf("%x was measured for no station", packet)
		}
	})
}
