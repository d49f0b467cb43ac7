package ensemble

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/netip"
	"os"
	"path"
	"slices"
	"strings"
)

// serveResults sends the results as a tar archive, to the keeper alone, once they are complete.
func (m *Member) serveResults(w http.ResponseWriter, r *http.Request) {
	if from, _ := netip.ParseAddrPort(r.RemoteAddr); from.Addr() != m.hosts[0] || !m.own().Played {
		http.Error(w, "results are for the keeper, after the run", http.StatusForbidden)
		return
	}
	archive, files := tar.NewWriter(w), os.DirFS(m.config.Dir)
	err := fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || !m.isResult(name) {
			return err
		}
		return addFile(archive, files, name)
	})
	if err != nil || archive.Close() != nil {
		panic(http.ErrAbortHandler) // the keeper must not take part of the results for all
	}
	m.markCollected()
}

// isResult matches a file, or a folder that it is in, against the patterns.
func (m *Member) isResult(name string) bool {
	elements := strings.Split(name, "/")
	return slices.ContainsFunc(m.config.Results, func(pattern string) bool {
		depth := min(strings.Count(pattern, "/")+1, len(elements))
		matches, _ := path.Match(pattern, path.Join(elements[:depth]...))
		return matches
	})
}

func addFile(archive *tar.Writer, files fs.FS, name string) error {
	file, err := files.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := archive.WriteHeader(&tar.Header{Name: name, Size: info.Size(), Mode: 0o600}); err != nil {
		return err
	}
	_, err = io.CopyN(archive, file, info.Size())
	return err
}

// collect copies a machine's results into the keeper's folder, and nowhere else.
func (m *Member) collect(ctx context.Context, host netip.Addr) error {
	root, err := os.OpenRoot(m.config.Dir)
	if err != nil {
		return err
	}
	defer root.Close()
	err = m.get(ctx, host, "/results", func(response *http.Response) error {
		for archive := tar.NewReader(response.Body); ; {
			header, err := archive.Next()
			if errors.Is(err, io.EOF) {
				return nil
			}
			if err != nil {
				return err
			}
			if name := path.Clean(header.Name); !m.isResult(name) {
				return fmt.Errorf("%q is no result", name)
			} else if err := extract(root, name, archive); err != nil {
				return err
			}
		}
	})
	if err != nil {
		return fmt.Errorf("collect the results of %s: %w", host, err)
	}
	return nil
}

func extract(root *os.Root, name string, content io.Reader) error {
	if err := root.MkdirAll(path.Dir(name), 0o750); err != nil {
		return err
	}
	file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close())
}
