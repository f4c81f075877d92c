package identity

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

// Salt returns a number that only the cluster's servers can work out, and that tells nothing of the secret.
func (s Secret) Salt() uint64 {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte("holdout salt"))
	return binary.BigEndian.Uint64(mac.Sum(nil))
}
