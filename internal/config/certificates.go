package config

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"time"

	"example.com/tidegate/internal/directory"
)

const (
	year            = 365 * 24 * time.Hour
	authorityLife   = 30 * year
	certificateLife = 2 * year
	// backdating lets a machine whose wall clock has fallen far behind still trust its peers.
	backdating = 30 * year
)

// Authority signs nodes' certificates. Its key stays with the operator. Both parts are PEM.
type Authority struct {
	Certificate string `json:"certificate"`
	Key         string `json:"key"`
}

// NodeIdentity is the name by which a certificate vouches for a node.
func NodeIdentity(id uint32) string { return fmt.Sprintf("node-%d.tidegate.invalid", id) }

// ParseNodeIdentity reverses NodeIdentity, and ignores any port.
func ParseNodeIdentity(name string) (id uint32, err error) {
	_, err = fmt.Sscanf(name, "node-%d.", &id)
	return id, err
}

// NewAuthority makes a certificate authority.
func NewAuthority(now time.Time) (Authority, error) {
	certificate, key, err := sign(&x509.Certificate{
		Subject: pkix.Name{CommonName: "Tidegate cluster"}, NotBefore: now.Add(-backdating), NotAfter: now.Add(authorityLife),
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}, nil)
	return Authority{Certificate: string(certificate), Key: string(key)}, err
}

// Issue makes a node's certificate and key, in one PEM file so that both can be replaced in one step.
func (a Authority) Issue(node directory.Node, now time.Time) ([]byte, error) {
	host, _, err := net.SplitHostPort(node.Peer)
	if err != nil {
		return nil, err
	}
	names := &x509.Certificate{Subject: pkix.Name{CommonName: NodeIdentity(node.ID)}, DNSNames: []string{NodeIdentity(node.ID)}}
	if ip := net.ParseIP(host); ip != nil {
		names.IPAddresses = []net.IP{ip}
	} else {
		names.DNSNames = append(names.DNSNames, host)
	}
	return a.certify(names, now)
}

// certify makes a certificate and key for the names that another certificate has.
func (a Authority) certify(names *x509.Certificate, now time.Time) ([]byte, error) {
	signer, err := tls.X509KeyPair([]byte(a.Certificate), []byte(a.Key))
	if err != nil {
		return nil, fmt.Errorf("certificate authority: %w", err)
	}
	certificate, key, err := sign(&x509.Certificate{
		Subject: names.Subject, DNSNames: names.DNSNames, IPAddresses: names.IPAddresses,
		NotBefore: now.Add(-backdating), NotAfter: now.Add(certificateLife), KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, &signer)
	return append(certificate, key...), err
}

// sign makes a key and its certificate, which is self-signed if signer is nil.
func sign(template *x509.Certificate, signer *tls.Certificate) (certificate, key []byte, err error) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: private}
	}
	certificate, err = x509.CreateCertificate(rand.Reader, template, signer.Leaf, private.Public(), signer.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	if key, err = x509.MarshalPKCS8PrivateKey(private); err != nil {
		return nil, nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), nil
}

// LoadTrust reads the certificate of the cluster's authority.
func LoadTrust(path string) (*x509.CertPool, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	return pool, nil
}
