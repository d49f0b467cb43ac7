package process

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// copyLiveDisk copies the folder of a running node as a crash would have left it. The node's store only appends to
// files, adds them and removes them, so the files that were all there at one moment, cut to their sizes then, are
// such a state. Holding them open lets the copying take its time.
func copyLiveDisk(from, to string) error {
	for {
		files, err := openAll(from)
		again, againErr := listFiles(from)
		steady := slices.EqualFunc(files, again, func(file openFile, name string) bool { return file.name == name })
		if err = errors.Join(err, againErr); err == nil && steady {
			for _, file := range files {
				err = errors.Join(err, file.copyInto(to))
			}
		}
		for _, file := range files {
			_ = file.Close()
		}
		if changed := errors.Is(err, fs.ErrNotExist) || err == nil && !steady; !changed {
			return err
		}
	}
}

type openFile struct {
	*os.File
	name string
	size int64
}

func openAll(dir string) (files []openFile, err error) {
	names, err := listFiles(dir)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		file, err := os.Open(filepath.Join(dir, name))
		if err != nil {
			return files, err
		}
		size, err := file.Seek(0, io.SeekEnd)
		if files = append(files, openFile{file, name, size}); err != nil {
			return files, err
		}
	}
	return files, nil
}

// listFiles treats a folder that is not there as empty.
func listFiles(dir string) (names []string, err error) {
	err = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			names = append(names, name)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	return names, err
}

func (f openFile) copyInto(dir string) error {
	path := filepath.Join(dir, f.name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	duplicate, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(duplicate, io.NewSectionReader(f, 0, f.size))
	return errors.Join(err, duplicate.Close())
}

// diskUse sums the sizes of a folder's files, leaving out any that vanish meanwhile.
func diskUse(dir string) (bytes int64) {
	names, _ := listFiles(dir)
	for _, name := range names {
		if info, err := os.Stat(filepath.Join(dir, name)); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}
