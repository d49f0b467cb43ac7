package directory

import (
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// formatVersion is the first byte of everything that the directory stores or sends.
const formatVersion = 1

var (
	encoding = must(cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode())
	decoding = must(cbor.DecOptions{MaxArrayElements: 1 << 24}.DecMode())
)

// must is for failures that only a programming error can cause.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Encode gives the stored form of a value made of this package's types.
func Encode(value any) []byte {
	return append([]byte{formatVersion}, must(encoding.Marshal(value))...)
}

// Decode reverses Encode.
func Decode(data []byte, value any) error {
	if len(data) == 0 {
		return errors.New("directory data is empty")
	}
	if data[0] != formatVersion {
		return fmt.Errorf("directory data has format %d, but this release reads format %d", data[0], formatVersion)
	}
	return decoding.Unmarshal(data[1:], value)
}
