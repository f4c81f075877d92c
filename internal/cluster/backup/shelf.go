package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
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
// It gives up if dir stops answering. A path means that the backup is saved, even with an error, which is then of the old ones.
func Shelve(ctx context.Context, dir string, keep int, now time.Time, recipients []age.Recipient, write func(io.Writer) error) (string, int64, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, abandonedAfter, fmt.Errorf("a backup to %s was not done after %v", dir, abandonedAfter))
	defer cancel()
	ctx, stop := whileAnswering(ctx, dir)
	defer stop()

	path := filepath.Join(dir, now.UTC().Format(shelvedName))
	var size int64
	store := func(plain io.Reader) (err error) {
		size, err = save(path, recipients, plain)
		return err
	}
	err := relay(ctx, write, store)
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		// Those that the policy would not keep even without this one must not stand in its way, nor any that a stop left unfinished.
		stuck := detached(ctx, func() error { return prune(dir, keep, path, now) })
		if err = relay(ctx, write, store); err != nil {
			err = errors.Join(err, stuck)
		}
	}
	if err != nil {
		return "", 0, err
	}
	if err := detached(ctx, func() error { return prune(dir, keep-1, path, now.Add(-abandonedAfter)) }); err != nil {
		return path, size, fmt.Errorf("the backup was saved, but old ones could not be removed: %w", err)
	}
	return path, size, nil
}

// relay passes what write writes to store. When it returns, write has ended, though store may hang for ever.
func relay(ctx context.Context, write func(io.Writer) error, store func(io.Reader) error) error {
	from, to := io.Pipe()
	written := make(chan struct{})
	go func() {
		defer close(written)
		to.CloseWithError(write(to))
	}()
	err := detached(ctx, func() error { return store(from) })
	from.CloseWithError(err)
	<-written
	return err
}

// save gives the file its name once it has been read back.
// The server holds none of the recipients' keys, so it is also encrypted to one that is made for that reading, and then forgotten.
func save(path string, recipients []age.Recipient, plain io.Reader) (size int64, _ error) {
	reader, err := readingKey(recipients[0])
	if err = errors.Join(err, durable.MkdirAll(filepath.Dir(path))); err != nil {
		return 0, err
	}
	write := func(w io.Writer) error {
		_, err := io.Copy(w, plain)
		return err
	}
	unverified := path + ".unverified"
	defer os.Remove(unverified)
	if err := durable.Write(unverified, func(w io.Writer) error { return Encrypt(w, append(slices.Clip(recipients), reader.Recipient), write) }); err != nil {
		return 0, err
	}
	if _, err := Verify(unverified, reader.Identity); err != nil {
		return 0, err
	}
	info, err := os.Stat(unverified)
	if err != nil {
		return 0, err
	}
	return info.Size(), durable.Rename(unverified, path)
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

// prune keeps so many beside the newest, which stays even if a wrong clock has dated others after it.
// It touches only files that Shelve has named.
func prune(dir string, keep int, newest string, abandonedBefore time.Time) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range slices.Backward(entries) {
		name, path := entry.Name(), filepath.Join(dir, entry.Name())
		taken, foreign := time.Parse(shelvedName, name[:min(len(name), len(shelvedName))])
		whole := len(name) == len(shelvedName)
		switch {
		case foreign != nil || path == newest:
		case whole && keep > 0:
			keep--
		case whole || unfinished(name[len(shelvedName):]) && taken.Before(abandonedBefore):
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}

func unfinished(suffix string) bool {
	matched, _ := filepath.Match(".unverified*", suffix) // the pattern is sound
	return matched
}
