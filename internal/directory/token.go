package directory

import (
	"crypto/sha256"
	"crypto/subtle"
)

// Role is what a token may do.
type Role string

// The roles.
const (
	Read    Role = "read"
	Detect  Role = "detect" // only posts accuracy samples
	Operate Role = "operate"
	// AnyRole is needed by what every token may do. No token has it.
	AnyRole Role = "any"
)

// Allows tells whether a token of this role may do what needs another.
func (r Role) Allows(need Role) bool { return need == AnyRole || r == need || r == Operate }

// Token admits its bearer to the HTTP API. The directory keeps only a hash of the secret.
type Token struct {
	Name string // who acts, in the audit trail
	Role Role
	Hash [sha256.Size]byte
}

// NewToken describes a secret, which must be long and random.
func NewToken(name string, role Role, secret string) Token {
	return Token{Name: name, Role: role, Hash: sha256.Sum256([]byte(secret))}
}

// Authenticate finds the token that has this secret.
func (s *State) Authenticate(secret string) (Token, bool) {
	hash := sha256.Sum256([]byte(secret))
	for _, token := range s.Cluster.Tokens {
		if subtle.ConstantTimeCompare(hash[:], token.Hash[:]) == 1 {
			return token, true
		}
	}
	return Token{}, false
}
