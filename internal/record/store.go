package record

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing/fstest"
)

// Store holds the files of one run's records.
type Store interface {
	fs.FS
	// Create fails with fs.ErrExist if the file is there already.
	Create(name string) (io.WriteCloser, error)
}

// Folder is the Store of the run whose output is in dir: the folder dir/records.
func Folder(dir string) Store {
	root := filepath.Join(dir, "records")
	return folder{os.DirFS(root), root}
}

type folder struct {
	fs.FS
	root string
}

func (f folder) Create(name string) (io.WriteCloser, error) {
	path := filepath.Join(f.root, filepath.FromSlash(name))
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}

// Memory returns an empty Store that needs no disk. It may be read once all writing is over.
func Memory() Store { return &memory{MapFS: fstest.MapFS{}} }

type memory struct {
	fstest.MapFS
	creating sync.Mutex
}

func (m *memory) Create(name string) (io.WriteCloser, error) {
	m.creating.Lock()
	defer m.creating.Unlock()
	if m.MapFS[name] != nil {
		return nil, &fs.PathError{Op: "create", Path: name, Err: fs.ErrExist}
	}
	m.MapFS[name] = &fstest.MapFile{}
	return memoryFile{m.MapFS[name]}, nil
}

type memoryFile struct{ *fstest.MapFile }

func (f memoryFile) Write(data []byte) (int, error) {
	f.Data = append(f.Data, data...)
	return len(data), nil
}

func (memoryFile) Close() error { return nil }
