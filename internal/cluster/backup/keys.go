package backup

import (
	"bufio"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"io"
	"strings"

	"filippo.io/age"

	"northmere.example/rebound/internal/cluster/setup"
)

// ParseRecipients reads the public keys of a policy.
func ParseRecipients(keys []string) ([]age.Recipient, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	return age.ParseRecipients(strings.NewReader(strings.Join(keys, "\n")))
}

// Encrypt has write's backup encrypted to some recipients, or left plain if there are none.
func Encrypt(to io.Writer, recipients []age.Recipient, write func(io.Writer) error) error {
	if len(recipients) == 0 {
		return write(to)
	}
	encrypted, err := age.Encrypt(to, recipients...)
	if err != nil {
		return err
	}
	if err := write(encrypted); err != nil {
		return err
	}
	return encrypted.Close()
}

// Seal copies write's backup, which was taken with a credential. Unless that is encrypted to the keys of a policy,
// it calls recipients and encrypts it to those instead.
func Seal(ctx context.Context, to io.Writer, taker Credential, recipients func() []age.Recipient, write func(io.Writer) error) error {
	return relay(ctx, write, func(from io.Reader) error {
		backup := bufio.NewReader(from)
		if _, err := backup.Peek(1); err != nil {
			return err
		}
		if start, _ := backup.Peek(len(credentialStart)); string(start) == credentialStart {
			plain, err := age.Decrypt(backup, taker)
			if err != nil {
				return err
			}
			return Encrypt(to, recipients(), copying(plain))
		}
		if setup.Encrypted(backup) {
			return copying(backup)(to)
		}
		return Encrypt(to, recipients(), copying(backup)) // a server that has yet to be upgraded sends it plain
	})
}

func copying(from io.Reader) func(io.Writer) error {
	return func(to io.Writer) error {
		_, err := io.Copy(to, from)
		return err
	}
}

// Credential is a random secret that already gives access to all that a backup holds: an admin's token, or a server's secret.
// It is both an age recipient and an identity, so whoever took a backup can open it with what they took it with.
type Credential []byte

const (
	credentialStanza = "rebound-credential"
	// credentialStart begins a backup whose first recipient is a Credential.
	credentialStart = "age-encryption.org/v1\n-> " + credentialStanza
)

func (c Credential) cipher() (cipher.AEAD, error) {
	if len(c) == 0 {
		return nil, errors.New("there is no credential to make a backup's key from")
	}
	key, err := hkdf.Key(sha256.New, c, nil, credentialStanza, 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// Wrap implements age.Recipient.
func (c Credential) Wrap(fileKey []byte) ([]*age.Stanza, error) {
	aead, err := c.cipher()
	if err != nil {
		return nil, err
	}
	return []*age.Stanza{{Type: credentialStanza, Body: aead.Seal(nil, nil, fileKey, nil)}}, nil
}

// Unwrap implements age.Identity.
func (c Credential) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	aead, err := c.cipher()
	if err != nil {
		return nil, err
	}
	for _, stanza := range stanzas {
		if fileKey, err := aead.Open(nil, nil, stanza.Body, nil); stanza.Type == credentialStanza && err == nil {
			return fileKey, nil
		}
	}
	return nil, age.ErrIncorrectIdentity
}
