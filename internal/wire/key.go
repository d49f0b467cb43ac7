package wire

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/dchest/siphash"
)

// Secret is the cluster's secret, from which every Key is derived. Only controllers hold it. As text it is hexadecimal.
type Secret [32]byte

// Key seals and opens the datagrams of one camera, or of a station's meter or relay, and names its holder.
// As text it is STATION-CAMERA-HEX, so one string is all the identity that a camera needs.
type Key struct {
	Station uint32
	Camera  uint32
	bytes   [16]byte
}

// CameraKey derives a camera's key. Raising the generation voids the earlier ones.
func (s Secret) CameraKey(station, camera, generation uint32) Key {
	return s.derive("camera", station, camera, generation)
}

// MeterKey derives the key of a station's meter.
func (s Secret) MeterKey(station uint32) Key { return s.derive("meter", station, 0, 0) }

// RelayKey derives the key of a station's relay.
func (s Secret) RelayKey(station uint32) Key { return s.derive("relay", station, 0, 0) }

func (s Secret) derive(role string, station, camera, generation uint32) Key {
	mac := hmac.New(sha256.New, s[:])
	mac.Write(fmt.Appendf(nil, "tidegate/%d %s %d %d %d", Version, role, station, camera, generation))
	return Key{Station: station, Camera: camera, bytes: [16]byte(mac.Sum(nil))}
}

// tag is SipHash-2-4, which needs no state beyond the key: a node holds tens of thousands of them.
func (k *Key) tag(sealed []byte) uint64 {
	return siphash.Hash(binary.LittleEndian.Uint64(k.bytes[:]), binary.LittleEndian.Uint64(k.bytes[8:]), sealed)
}

// MarshalText implements encoding.TextMarshaler.
func (s Secret) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Secret) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil || len(decoded) != len(s) {
		return errors.New("a cluster secret is 64 hexadecimal digits")
	}
	*s = Secret(decoded)
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%d-%d-%x", k.Station, k.Camera, k.bytes), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error {
	stationText, rest, _ := strings.Cut(strings.Trim(string(text), "\ufeff \t\r\n"), "-")
	cameraText, hexText, _ := strings.Cut(rest, "-")
	station, stationErr := strconv.ParseUint(stationText, 10, 32)
	camera, cameraErr := strconv.ParseUint(cameraText, 10, 32)
	decoded, hexErr := hex.DecodeString(hexText)
	if errors.Join(stationErr, cameraErr, hexErr) != nil || len(decoded) != len(k.bytes) {
		return errors.New("a key is a station number, a camera number and 32 hexadecimal digits, joined by hyphens")
	}
	*k = Key{Station: uint32(station), Camera: uint32(camera), bytes: [16]byte(decoded)}
	return nil
}
