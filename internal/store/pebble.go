package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// keySize is that of a group's id followed by a record's number.
const keySize = 4 + 8

// Files is a Disk in a directory.
type Files struct {
	db   *pebble.DB
	next uint64 // above the number of every stored record, once Load has run
}

// Open opens the store in dir, creating it if need be.
func Open(dir string, log *slog.Logger) (*Files, error) {
	db, err := pebble.Open(dir, &pebble.Options{Logger: pebbleLogger{log}})
	if err != nil {
		return nil, fmt.Errorf("open the log store in %s: %w", dir, err)
	}
	return &Files{db: db}, nil
}

// Load implements Disk. It must be called before the first Write.
func (f *Files) Load() (Logs, error) {
	iter, err := f.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	logs := Logs{}
	for iter.First(); iter.Valid(); iter.Next() {
		group := binary.BigEndian.Uint32(iter.Key())
		logs[group] = append(logs[group], slices.Clone(iter.Value()))
		f.next = max(f.next, binary.BigEndian.Uint64(iter.Key()[4:])+1)
	}
	return logs, iter.Close()
}

// Write implements Disk.
func (f *Files) Write(batch []Record) (err error) {
	b := f.db.NewBatch()
	for _, record := range batch {
		if record.Reset {
			err = errors.Join(err, b.DeleteRange(key(record.Group, 0), key(record.Group, math.MaxUint64), nil))
		}
		if record.Data != nil {
			err = errors.Join(err, b.Set(key(record.Group, f.next), record.Data, nil))
			f.next++
		}
	}
	if err == nil {
		err = b.Commit(pebble.Sync)
	}
	return errors.Join(err, b.Close())
}

// Close releases the directory.
func (f *Files) Close() error { return f.db.Close() }

func key(group uint32, number uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(make([]byte, 0, keySize), group), number)
}

type pebbleLogger struct{ log *slog.Logger }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) { l.log.Error(fmt.Sprintf(format, args...)) }

func (pebbleLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
