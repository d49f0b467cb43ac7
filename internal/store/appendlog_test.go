package store

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// appendLog is the write path of a store without pebble: one file, rewritten from memory when it has doubled.
type appendLog struct {
	path   string
	file   *os.File
	live   Memory
	size   int
	limit  int
	buffer []byte
}

func (l *appendLog) encode(batch []Record) []byte {
	b := l.buffer[:0]
	for _, r := range batch {
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, r.Group), uint32(len(r.Data)))
		b = append(append(b, map[bool]byte{true: 1}[r.Reset]), r.Data...)
	}
	l.buffer = binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
	return l.buffer
}

func (l *appendLog) Write(batch []Record) error {
	if err := l.live.Write(batch); err != nil || l.size >= l.limit {
		return errors.Join(err, l.rewrite())
	}
	n, err := l.file.Write(l.encode(batch))
	l.size += n
	return errors.Join(err, syscall.Fdatasync(int(l.file.Fd())))
}

func (l *appendLog) rewrite() error {
	file, err := os.Create(l.path + ".new")
	if err != nil {
		return err
	}
	out := bufio.NewWriterSize(file, 1<<20)
	for group, records := range l.live.logs {
		for _, data := range records {
			_, _ = out.Write(l.encode([]Record{{Group: group, Data: data}})) // Flush reports it
		}
	}
	_ = l.file.Close()
	l.file, l.size = file, l.live.Size()
	l.limit = 2*l.size + 4<<20
	return errors.Join(out.Flush(), file.Sync(), os.Rename(file.Name(), l.path))
}

func BenchmarkAppendLog(b *testing.B) {
	benchmarkWrites(b, (&appendLog{path: filepath.Join(b.TempDir(), "log")}).Write)
}
