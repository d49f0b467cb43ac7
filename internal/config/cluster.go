package config

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/wire"
)

// Secrets is what a cluster trusts. Keeping it keeps every camera's key and every certificate valid.
type Secrets struct {
	Cluster   wire.Secret `json:"cluster"`
	Authority Authority   `json:"authority"`
}

// NewSecrets makes the secrets of a new cluster.
func NewSecrets() (Secrets, error) {
	authority, err := NewAuthority(time.Now())
	secrets := Secrets{Authority: authority}
	_, _ = rand.Read(secrets.Cluster[:]) // never fails
	return secrets, err
}

// LoadSecrets reads the secrets from a cluster's directory.
func LoadSecrets(dir string) (Secrets, error) {
	secret, err := LoadSecret(filepath.Join(dir, SecretFile))
	if err != nil {
		return Secrets{}, err
	}
	certificate, certificateErr := os.ReadFile(filepath.Join(dir, AuthorityFile))
	key, keyErr := os.ReadFile(filepath.Join(dir, AuthorityKeyFile))
	return Secrets{secret, Authority{string(certificate), string(key)}}, errors.Join(certificateErr, keyErr)
}

// Fingerprint tells secrets apart without giving them away.
func Fingerprint(secret wire.Secret) string { return digest(secret[:]) }

func digest(parts ...[]byte) string {
	return fmt.Sprintf("%.8x", sha256.Sum256(slices.Concat(parts...)))
}

// NewTokenSecret makes the secret of an API token.
func NewTokenSecret() string { return "tg_" + rand.Text() }

// Cluster is all that a new cluster starts from.
type Cluster struct {
	Secrets Secrets
	// State is the first state of the directory; see directory.Found.
	State *directory.State
	// Listen tells where each node listens.
	Listen func(directory.Node) Listen
}

// NodeDir is the directory to copy to a node's machine. It holds ControllerFile.
func NodeDir(dir, node string) string { return filepath.Join(dir, "nodes", node) }

// DataDir is where a node keeps its disk, unless its settings are edited.
func DataDir(dir, node string) string { return filepath.Join(NodeDir(dir, node), "data") }

// Write fills dir with the secrets, a directory for each node, and the settings of two API clients, whose tokens
// it adds to the state.
func (c Cluster) Write(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, SecretFile)); err == nil {
		return fmt.Errorf("%s already holds a cluster, whose secrets would be lost; choose another directory", dir)
	}
	state := *c.State
	for _, client := range []struct {
		file string
		role directory.Role
	}{{OperateClientFile, directory.Operate}, {ReadClientFile, directory.Read}} {
		name, secret := string(client.role), NewTokenSecret()
		state.Cluster.Tokens = slices.DeleteFunc(slices.Clone(state.Cluster.Tokens), func(t directory.Token) bool { return t.Name == name })
		state.Cluster.Tokens = append(state.Cluster.Tokens, directory.NewToken(name, client.role, secret))
		settings := Client{Version: Version, Servers: c.servers(), Token: secret, Authority: AuthorityFile}
		if err := Save(filepath.Join(dir, client.file), settings); err != nil {
			return err
		}
	}
	for _, node := range state.Cluster.Nodes {
		if err := WriteNode(NodeDir(dir, node.Name), c.Secrets, &state, node, c.Listen(node)); err != nil {
			return err
		}
		founding := directory.Encode(state.FoundingFor(node.ID))
		if err := WriteFile(filepath.Join(DataDir(dir, node.Name), FoundingFile), founding); err != nil {
			return err
		}
	}
	return errors.Join(WriteFile(filepath.Join(dir, AuthorityKeyFile), []byte(c.Secrets.Authority.Key)), c.Secrets.share(dir))
}

// servers lists the distinct URLs of the directory members' APIs.
func (c Cluster) servers() []string {
	var urls []string
	for _, id := range c.State.Cluster.Members {
		node, _ := c.State.Node(id)
		listen := c.Listen(node)
		url := "http://" + listen.API.String()
		if listen.Secure() {
			host, _, _ := net.SplitHostPort(node.Peer) // Issue reports a bad address
			url = "https://" + net.JoinHostPort(host, fmt.Sprint(listen.API.Port()))
		}
		if !slices.Contains(urls, url) {
			urls = append(urls, url)
		}
	}
	return urls
}

// share writes the part of the secrets that nodes hold.
func (s Secrets) share(dir string) error {
	secret, err := s.Cluster.MarshalText()
	return errors.Join(err, WriteFile(filepath.Join(dir, AuthorityFile), []byte(s.Authority.Certificate)),
		WriteFile(filepath.Join(dir, SecretFile), append(secret, '\n')))
}

// WriteNode writes the directory of a node that has no data yet, and so joins the running cluster.
func WriteNode(dir string, secrets Secrets, state *directory.State, node directory.Node, listen Listen) error {
	settings := Controller{Version: Version, ID: node.ID, Name: node.Name, Listen: listen, Data: "data",
		Secret: SecretFile, Authority: AuthorityFile, Certificate: CertificateFile, History: defaultHistory}
	for _, other := range state.Cluster.Nodes {
		if other.ID != node.ID && state.Whole(other.ID) {
			settings.Seeds = append(settings.Seeds, Seed{ID: other.ID, Peer: other.Peer})
		}
	}
	certificate, err := secrets.Authority.Issue(node, time.Now())
	if err != nil {
		return fmt.Errorf("node %s: %w", node.Name, err)
	}
	return errors.Join(Save(filepath.Join(dir, ControllerFile), settings), secrets.share(dir),
		WriteFile(filepath.Join(dir, CertificateFile), certificate))
}
