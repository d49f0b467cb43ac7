package history

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"
)

const (
	// format is the first byte of every frame. A frame goes on with its chunk's start (8 bytes), the length of
	// its body (4), and the body: the chunk as CBOR, compressed and checksummed by zstd.
	format     = 1
	headerSize = 13
	hourLayout = "2006-01-02T15Z"
	pruneEvery = time.Minute
)

// files is a folder for each hour, in which each station has a file of frames.
type files struct {
	dir string
	// suffix changes with each start and each failed write, so that nothing is appended after a torn frame.
	suffix   string
	encoder  *zstd.Encoder
	decoder  *zstd.Decoder
	prunedAt time.Time
	sizes    map[string]int64 // of hours that are over
}

func newFiles(dir string) *files {
	// These fail only on bad options.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<18))
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	return &files{dir: dir, suffix: rand.Text(), encoder: encoder, decoder: decoder, sizes: map[string]int64{}}
}

func hourOf(unix int64) string { return time.Unix(unix, 0).UTC().Format(hourLayout) }

func (f *files) append(c *chunk) error {
	body, err := cbor.Marshal(c)
	if err != nil {
		return err
	}
	frame := f.encoder.EncodeAll(body, make([]byte, headerSize))
	frame[0] = format
	binary.LittleEndian.PutUint64(frame[1:], uint64(c.Start))
	binary.LittleEndian.PutUint32(frame[9:], uint32(len(frame)-headerSize))

	dir := filepath.Join(f.dir, hourOf(c.Start))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(dir, fmt.Sprintf("%d.%s", c.Station, f.suffix)), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.Write(frame); err != nil {
		f.suffix = rand.Text()
	}
	return errors.Join(err, file.Close())
}

func (f *files) read(q Query) (seconds []Second, err error) {
	const hour = 3600
	for at := q.From - q.From%hour; at <= q.To; at += hour {
		folder := os.DirFS(filepath.Join(f.dir, hourOf(at)))
		names, _ := fs.Glob(folder, strconv.Itoa(int(q.Station))+".*") // fails only on a bad pattern
		for _, name := range names {
			data, err := fs.ReadFile(folder, name)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
			seconds = f.scan(seconds, data, q)
		}
	}
	return seconds, nil
}

// scan appends a file's seconds. A torn or damaged frame leaves a gap, which other replicas fill.
func (f *files) scan(seconds []Second, data []byte, q Query) []Second {
	for len(data) >= headerSize && data[0] == format {
		start, end := int64(binary.LittleEndian.Uint64(data[1:])), headerSize+int(binary.LittleEndian.Uint32(data[9:]))
		if end > len(data) {
			break
		}
		if q.From < start+chunkSeconds && start <= q.To {
			var c chunk
			if body, err := f.decoder.DecodeAll(data[headerSize:end], nil); err == nil && cbor.Unmarshal(body, &c) == nil {
				seconds = c.seconds(seconds, q)
			}
		}
		data = data[end:]
	}
	return seconds
}

// prune keeps the newest hours that are within the limits. It counts hours, and does not read their dates, so a
// wall clock that jumps ahead deletes nothing that it should not.
func (f *files) prune(wall time.Time, limits Limits) error {
	if wall.Sub(f.prunedAt).Abs() < pruneEvery {
		return nil
	}
	f.prunedAt = wall
	hours, err := os.ReadDir(f.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var bytes int64
	for age := range hours {
		name := hours[len(hours)-1-age].Name()
		if _, known := f.sizes[name]; !known || age < 2 || name == hourOf(wall.Unix()) {
			f.sizes[name] = folderSize(filepath.Join(f.dir, name))
		}
		if bytes += f.sizes[name]; bytes > limits.Bytes || time.Duration(age)*time.Hour > limits.Age {
			err = errors.Join(err, os.RemoveAll(filepath.Join(f.dir, name)))
			delete(f.sizes, name)
		}
	}
	return err
}

func folderSize(dir string) (bytes int64) {
	entries, _ := os.ReadDir(dir) // what cannot be read counts as nothing
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}
