package identity

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
)

// Sealer returns a cipher under a key derived from the secret. It picks its own nonces, so pass it none.
func (s Secret) Sealer() cipher.AEAD {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte("sealing key"))
	block, _ := aes.NewCipher(mac.Sum(nil))        // fails only on a key of the wrong length
	aead, _ := cipher.NewGCMWithRandomNonce(block) // fails only on a cipher other than AES
	return aead
}
