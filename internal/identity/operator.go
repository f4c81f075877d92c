package identity

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
)

// Role says what an operator may do. Each role includes those before it; the zero Role may do nothing.
type Role uint8

// The roles of operators.
const (
	Viewer   Role = iota + 1 // reads
	Operator                 // also calls and changes events
	Admin                    // also changes the fleet, users and the cluster
)

var roleNames = []string{"none", "viewer", "operator", "admin"}

// ParseRole returns the role with the given name.
func ParseRole(name string) (Role, error) {
	if i := slices.Index(roleNames, name); i > 0 {
		return Role(i), nil
	}
	return 0, fmt.Errorf("unknown role %q; use viewer, operator or admin", name)
}

func (r Role) String() string {
	if r > Admin {
		r = 0
	}
	return roleNames[r]
}

// Allows reports whether r includes the role needed.
func (r Role) Allows(needed Role) bool { return r >= Viewer && r <= Admin && r >= needed }

// TokenHash is what a cluster stores of an operator's token, and looks it up by.
type TokenHash [sha256.Size]byte

// NewToken generates an operator's bearer token. Its prefix lets secret scanners spot a leak.
func NewToken() string { return "rbt_" + rand.Text() }

// HashToken returns the hash of a token. Tokens are random, so a fast hash is enough.
func HashToken(token string) TokenHash { return sha256.Sum256([]byte(token)) }
