package identity

import (
	"crypto/rand"
	"crypto/sha256"
)

// TokenHash is what a cluster stores of an operator's token, and looks it up by.
type TokenHash [sha256.Size]byte

// NewToken generates an operator's bearer token. Its prefix lets secret scanners spot a leak.
func NewToken() string { return "rbt_" + rand.Text() }

// HashToken returns the hash of a token. Tokens are random, so a fast hash is enough.
func HashToken(token string) TokenHash { return sha256.Sum256([]byte(token)) }
