package camera

import "testing"

func TestKeyFramesAreRecognised(t *testing.T) {
	for _, c := range []struct {
		name    string
		codec   Codec
		payload []byte
		key     bool
	}{
		{"H.264 IDR", H264, []byte{0x65, 0}, true},
		{"H.264 other slice", H264, []byte{0x41, 0}, false},
		{"H.264 fragment of an IDR", H264, []byte{0x7c, 0x85, 0}, true},
		{"H.264 fragment of another slice", H264, []byte{0x7c, 0x81, 0}, false},
		{"H.264 aggregate with an IDR", H264, []byte{0x78, 0, 1, 0x67, 0, 1, 0x65}, true},
		{"H.264 aggregate that overruns", H264, []byte{0x78, 0xff, 0xff, 0x67, 0, 1, 0x65}, false},
		{"H.264 nothing", H264, nil, false},
		{"H.265 IDR", H265, []byte{19 << 1, 1, 0}, true},
		{"H.265 other slice", H265, []byte{1 << 1, 1, 0}, false},
		{"H.265 fragment of an IDR", H265, []byte{49 << 1, 1, 0x80 | 19, 0}, true},
		{"H.265 aggregate with a CRA", H265, []byte{48 << 1, 1, 0, 2, 32 << 1, 1, 0, 2, 21 << 1, 1}, true},
		{"any other codec", Intra, []byte{0}, true},
	} {
		if got := c.codec.holdsKey(c.payload); got != c.key {
			t.Errorf("%s: key is %v", c.name, got)
		}
	}
}
