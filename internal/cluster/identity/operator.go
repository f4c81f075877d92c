package identity

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
)

// TokenHash is what a cluster stores of an operator's token, and looks it up by.
type TokenHash [sha256.Size]byte

// TokenPrefix begins every token.
const TokenPrefix = "rbt_"

// NewToken generates an operator's bearer token. Its prefix lets secret scanners spot a leak.
func NewToken() string { return TokenPrefix + rand.Text() }

// DeriveToken returns a token that only the holder of another can work out again, even if the nonce is known.
func DeriveToken(from, nonce string) string {
	mac := hmac.New(sha256.New, []byte(from))
	mac.Write([]byte(nonce))
	return TokenPrefix + base32.StdEncoding.EncodeToString(mac.Sum(nil))[:26]
}

type tokenKey struct{}

// WithToken returns the context of work that is done on a token's authority, and so must stop if the token ends.
func WithToken(ctx context.Context, token string) context.Context {
	return context.WithValue(ctx, tokenKey{}, token)
}

// TokenOf returns what WithToken was given, or "".
func TokenOf(ctx context.Context) string {
	token, _ := ctx.Value(tokenKey{}).(string)
	return token
}

// HashToken returns the hash of a token. Tokens are random, so a fast hash is enough.
func HashToken(token string) TokenHash { return sha256.Sum256([]byte(token)) }
