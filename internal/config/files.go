// Package config reads and writes the files that a deployment starts from: settings, secrets and certificates.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v3"

	"example.com/tidegate/internal/wire"
)

// Version is the format of the settings files.
const Version = 1

// The files of a cluster's directory. Each node's own directory holds a copy of the first two.
const (
	SecretFile        = "cluster.secret"
	AuthorityFile     = "ca.crt"
	AuthorityKeyFile  = "ca.key"
	ControllerFile    = "controller.yaml"
	CertificateFile   = "node.pem"
	OperateClientFile = "operate.yaml"
	ReadClientFile    = "read.yaml"
	// FoundingFile, in a data directory, makes its node a founder. The node removes it once its disk is in use,
	// so that a node whose disk is later wiped cannot take itself for one.
	FoundingFile = "founding"
)

// Controller is a node's settings. Paths are relative to the file.
type Controller struct {
	Version     int    `yaml:"version"`
	ID          uint32 `yaml:"id"`
	Name        string `yaml:"name"`
	Listen      Listen `yaml:"listen"`
	Data        string `yaml:"data"`
	Secret      string `yaml:"secret"`
	Authority   string `yaml:"ca"`
	Certificate string `yaml:"certificate"`
	// Seeds are the nodes to ask for the directory when the disk holds no copy of it.
	Seeds   []Seed  `yaml:"seeds"`
	History History `yaml:"history"`
}

// History bounds the node's record of cameras' rates. The oldest hours go first.
type History struct {
	Days  float64 `yaml:"days"`
	MaxGB float64 `yaml:"max_gb"`
}

var defaultHistory = History{Days: 7, MaxGB: 20}

// Listen is where a node listens.
type Listen struct {
	Control netip.AddrPort `yaml:"control"` // UDP, for cameras and meters
	Peer    netip.AddrPort `yaml:"peer"`    // TCP, for other nodes
	API     netip.AddrPort `yaml:"api"`
	HTTPS   bool           `yaml:"https,omitempty"` // even on loopback
}

// Secure tells whether the API uses HTTPS, which it always does where other machines can reach it.
func (l Listen) Secure() bool { return l.HTTPS || !l.API.Addr().IsLoopback() }

// Seed is another node's address.
type Seed struct {
	ID   uint32 `yaml:"id"`
	Peer string `yaml:"peer"`
}

// Device is the settings of a camera's agent or of a station's meter.
type Device struct {
	Version     int              `yaml:"version" json:"version"`
	Role        Role             `yaml:"role" json:"role" enum:"camera,meter,relay"`
	Station     string           `yaml:"station" json:"station"`
	Camera      string           `yaml:"camera,omitempty" json:"camera,omitempty"`
	Key         wire.Key         `yaml:"key" json:"key"`
	Controllers []netip.AddrPort `yaml:"controllers" json:"controllers"`
}

// Role is the kind of a device. A key works for only one.
type Role string

// The roles.
const (
	CameraRole Role = "camera"
	MeterRole  Role = "meter"
	RelayRole  Role = "relay"
)

// Client tells an operator's commands how to reach the HTTP API. Authority is relative to the file.
type Client struct {
	Version   int      `yaml:"version"`
	Servers   []string `yaml:"servers"` // URLs, tried in turn
	Token     string   `yaml:"token"`
	Authority string   `yaml:"ca"`
}

// LoadController reads a node's settings, and resolves their paths.
func LoadController(path string) (Controller, error) {
	c := Controller{History: defaultHistory}
	if err := load(path, &c, &c.Version); err != nil {
		return c, err
	}
	if c.ID == 0 || c.Name == "" || c.Data == "" || !c.Listen.Control.IsValid() || !c.Listen.Peer.IsValid() || !c.Listen.API.IsValid() {
		return c, fmt.Errorf("%s: id, name, data and all three listen addresses are required", path)
	}
	if !(c.History.Days > 0 && c.History.Days <= 3660 && c.History.MaxGB > 0 && c.History.MaxGB <= 1e6) {
		return c, fmt.Errorf("%s: history.days must be above 0 and at most 3660, and history.max_gb above 0 and at most a million", path)
	}
	resolve(path, &c.Data, &c.Secret, &c.Authority, &c.Certificate)
	return c, nil
}

// LoadDevice reads the settings of a device in a role.
func LoadDevice(path string, role Role) (Device, error) {
	var d Device
	if err := load(path, &d, &d.Version); err != nil {
		return d, err
	}
	if d.Role != role {
		return d, fmt.Errorf("%s: its role is %q, but this needs a %s's settings", path, d.Role, role)
	}
	if d.Key.Station == 0 || len(d.Controllers) == 0 {
		return d, fmt.Errorf("%s: key and controllers are required", path)
	}
	return d, nil
}

// LoadClient reads an operator's settings, and resolves their path.
func LoadClient(path string) (Client, error) {
	var c Client
	if err := load(path, &c, &c.Version); err != nil {
		return c, err
	}
	if c.Token == "" || len(c.Servers) == 0 {
		return c, fmt.Errorf("%s: servers and token are required", path)
	}
	resolve(path, &c.Authority)
	return c, nil
}

// LoadSecret reads the cluster's secret.
func LoadSecret(path string) (wire.Secret, error) {
	var secret wire.Secret
	text, err := os.ReadFile(path)
	if err != nil {
		return secret, err
	}
	if err := secret.UnmarshalText(text); err != nil {
		return secret, fmt.Errorf("%s: %w", path, err)
	}
	return secret, nil
}

func load(path string, settings any, version *int) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := yaml.NewDecoder(file)
	decoder.KnownFields(true)
	if err := decoder.Decode(settings); err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: %w", path, err)
	}
	if *version != Version {
		return fmt.Errorf("%s: version is %d, but this release reads version %d", path, *version, Version)
	}
	return nil
}

func resolve(file string, paths ...*string) {
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(filepath.Dir(file), *path)
		}
	}
}

// Marshal gives the text of a settings file.
func Marshal(settings any) ([]byte, error) {
	var text bytes.Buffer
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	err := errors.Join(encoder.Encode(settings), encoder.Close())
	return text.Bytes(), err
}

// Save writes a settings file that only its owner can read.
func Save(path string, settings any) error {
	text, err := Marshal(settings)
	if err != nil {
		return err
	}
	return WriteFile(path, text)
}

// WriteFile replaces a file in one step with one that only its owner can read, making its directory if need be.
func WriteFile(path string, data []byte) error { return writeFile(path, data, 0) }

// writeFile opens the file with further flags, such as os.O_SYNC.
func writeFile(path string, data []byte, flags int) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	draft := path + ".new"
	file, err := os.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|flags, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return os.Rename(draft, path)
}
