package config

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"example.com/tidegate/internal/directory"
)

// Backup is all that it takes to make a cluster again on empty machines.
type Backup struct {
	Version   int       `json:"version"`
	Taken     time.Time `json:"taken"`
	Secrets   Secrets   `json:"secrets"`
	Directory []byte    `json:"directory"`
	Checksum  string    `json:"checksum"`
}

func (b Backup) checksum() string {
	return digest(fmt.Append(nil, b.Secrets.Cluster[:], b.Secrets.Authority), b.Directory)
}

// SaveBackup writes a backup of an encoded directory.State. It replaces nothing but an earlier backup.
func SaveBackup(path string, secrets Secrets, state []byte) error {
	if info, err := os.Stat(path); err == nil && info.Size() > 0 {
		if _, _, err := LoadBackup(path); err != nil {
			return fmt.Errorf("%s exists and is not a whole backup, so it was left alone; choose another name", path)
		}
	}
	backup := Backup{Version: Version, Taken: time.Now().UTC(), Secrets: secrets, Directory: state}
	backup.Checksum = backup.checksum()
	text, err := json.MarshalIndent(backup, "", "  ")
	if err != nil {
		return err
	}
	return writeFile(path, append(text, '\n'), os.O_SYNC)
}

// LoadBackup reverses SaveBackup.
func LoadBackup(path string) (Secrets, *directory.State, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Secrets{}, nil, err
	}
	var backup Backup
	state := new(directory.State)
	if err := json.Unmarshal(text, &backup); err != nil {
		return Secrets{}, nil, fmt.Errorf("%s is not a whole backup: %w", path, err)
	}
	if backup.Version != Version {
		return Secrets{}, nil, fmt.Errorf("%s: version is %d, but this release reads version %d", path, backup.Version, Version)
	}
	if backup.Checksum != backup.checksum() {
		return Secrets{}, nil, fmt.Errorf("%s is damaged: its checksum is wrong", path)
	}
	if err := directory.Decode(backup.Directory, state); err != nil {
		return Secrets{}, nil, fmt.Errorf("%s: %w", path, err)
	}
	return backup.Secrets, state, nil
}
