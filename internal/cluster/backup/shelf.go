package backup

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"filippo.io/age"

	"northmere.example/rebound/internal/base/durable"
)

const (
	shelvedName = "rebound-20060102T150405Z.backup.age"
	// abandonedAfter is when a half-written file is surely no other server's, in a directory that they share.
	abandonedAfter = 6 * time.Hour
)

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

// Shelve saves an encrypted backup in dir, reads it back as a restore would, and only then removes all but the newest so many.
// The server holds none of the recipients' keys, so the file is also encrypted to one that is made for that reading, and then forgotten.
func Shelve(dir string, keep int, now time.Time, recipients []age.Recipient, write func(io.Writer) error) (path string, size int64, _ error) {
	reader, err := readingKey(recipients[0])
	if err = errors.Join(err, durable.MkdirAll(dir)); err != nil {
		return "", 0, err
	}
	path = filepath.Join(dir, now.UTC().Format(shelvedName))
	unverified := path + ".unverified"
	defer os.Remove(unverified)
	if err := durable.Write(unverified, func(w io.Writer) error { return Encrypt(w, append(slices.Clip(recipients), reader.Recipient), write) }); err != nil {
		return "", 0, err
	}
	if _, err := Verify(unverified, reader.Identity); err != nil {
		return "", 0, err
	}
	info, err := os.Stat(unverified)
	if err == nil {
		err = durable.Rename(unverified, path)
	}
	if err != nil {
		return "", 0, err
	}
	return path, info.Size(), prune(dir, keep, path, now)
}

type keyPair struct {
	age.Identity
	age.Recipient
}

// readingKey makes one of the same kind as a recipient, since age will not mix post-quantum keys with others.
func readingKey(like age.Recipient) (keyPair, error) {
	if _, hybrid := like.(*age.HybridRecipient); hybrid {
		key, err := age.GenerateHybridIdentity()
		if err != nil {
			return keyPair{}, err
		}
		return keyPair{key, key.Recipient()}, nil
	}
	key, err := age.GenerateX25519Identity()
	if err != nil {
		return keyPair{}, err
	}
	return keyPair{key, key.Recipient()}, nil
}

// prune touches only files that Shelve has named. The newest stays even if a wrong clock has dated others after it.
func prune(dir string, keep int, newest string, now time.Time) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range slices.Backward(entries) {
		name, path := entry.Name(), filepath.Join(dir, entry.Name())
		taken, foreign := time.Parse(shelvedName, name[:min(len(name), len(shelvedName))])
		whole := len(name) == len(shelvedName)
		switch {
		case foreign != nil || path == newest:
		case whole && keep > 1:
			keep--
		case whole || unfinished(name[len(shelvedName):]) && now.Sub(taken) > abandonedAfter:
			err = errors.Join(err, os.Remove(path))
		}
	}
	if err != nil {
		return fmt.Errorf("the backup was saved, but old ones could not be removed: %w", err)
	}
	return nil
}

func unfinished(suffix string) bool {
	matched, _ := filepath.Match(".unverified*", suffix) // the pattern is sound
	return matched
}
