package config

import (
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// Renew replaces the certificate and key in each node's directory under dir with new ones for the same names, and
// lists the files. It needs no running node, since expired certificates leave none that can be trusted.
func Renew(dir string) (files []string, err error) {
	secrets, err := LoadSecrets(dir)
	if err != nil {
		return nil, fmt.Errorf("%w\nrun this in the directory that init wrote", err)
	}
	entries, err := os.ReadDir(NodeDir(dir, ""))
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if !entry.IsDir() {
			continue
		}
		file := filepath.Join(NodeDir(dir, entry.Name()), CertificateFile)
		old, err := tls.LoadX509KeyPair(file, file)
		if err != nil {
			return files, fmt.Errorf("%w\ncopy the node's %s back there", err, CertificateFile)
		}
		renewed, err := secrets.Authority.certify(old.Leaf, time.Now())
		if err != nil {
			return files, err
		}
		if err := WriteFile(file, renewed); err != nil {
			return files, err
		}
		files = append(files, file)
	}
	return files, nil
}
