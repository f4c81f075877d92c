package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"filippo.io/age"

	"northmere.example/rebound/internal/base/durable"
)

const (
	shelvedName = "rebound-20060102T150405Z.backup.age"
	// abandonedAfter is when a half-written file is surely no other server's, in a directory that they share.
	abandonedAfter = 6 * time.Hour
	// unverified follows the name of a backup that is not finished. A hyphen and its server's name come next.
	unverified = ".unverified"
	// sweepPatience is how long storage that hangs can hold up a server's start.
	sweepPatience = 2 * time.Second
)

// Shelf is the directory in which a server keeps its scheduled backups. Several servers may share one.
type Shelf struct {
	Dir, Server string
	// Store is the server's data. A backup fails rather than leave its disk less than Spare bytes.
	Store string
	Spare uint64
}

// Shelve saves an encrypted backup, reads it back as a restore would, and only then removes all but the newest so many.
// It gives up if the shelf stops answering. A path means that the backup is saved, even with an error, which is then of the old ones.
func (s Shelf) Shelve(ctx context.Context, keep int, now time.Time, recipients []age.Recipient, write func(io.Writer) error) (string, int64, error) {
	dir := s.Dir
	ctx, cancel := context.WithTimeoutCause(ctx, abandonedAfter, fmt.Errorf("a backup to %s was not done after %v", dir, abandonedAfter))
	defer cancel()
	ctx, stop := whileAnswering(ctx, dir)
	defer stop()

	path := filepath.Join(dir, now.UTC().Format(shelvedName))
	var size int64
	store := func(plain io.Reader) (err error) {
		size, err = s.save(path, recipients, plain)
		return err
	}
	err := relay(ctx, write, store)
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, errNoRoom) {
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
func (s Shelf) save(path string, recipients []age.Recipient, plain io.Reader) (size int64, _ error) {
	reader, err := readingKey(recipients[0])
	if err = errors.Join(err, durable.MkdirAll(filepath.Dir(path))); err != nil {
		return 0, err
	}
	draft := path + s.draftSuffix()
	defer os.Remove(draft)
	err = durable.Write(draft, func(w io.Writer) error {
		return Encrypt(&sparing{shelf: s, to: w}, append(slices.Clip(recipients), reader.Recipient), copying(plain))
	})
	if err != nil {
		return 0, err
	}
	if _, err := Verify(draft, reader.Identity); err != nil {
		return 0, err
	}
	info, err := os.Stat(draft)
	if err != nil {
		return 0, err
	}
	return info.Size(), durable.Rename(draft, path)
}

// draftSuffix ends with a character that no server's name has, so that it is the start of no other server's.
func (s Shelf) draftSuffix() string { return unverified + "-" + s.Server + "~" }

// Sweep removes the backups that this server left unfinished when it last stopped, which may be what filled its disk.
// Earlier versions did not name the server, so theirs go too.
func (s Shelf) Sweep(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, sweepPatience)
	defer cancel()
	return detached(ctx, func() error {
		entries, err := os.ReadDir(s.Dir)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		for _, entry := range entries {
			_, suffix, ours := parseName(entry.Name())
			nameless := suffix == unverified || strings.HasPrefix(suffix, unverified+".")
			if ours && (nameless || strings.HasPrefix(suffix, s.draftSuffix())) {
				err = errors.Join(err, os.Remove(filepath.Join(s.Dir, entry.Name())))
			}
		}
		return err
	})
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
		path := filepath.Join(dir, entry.Name())
		taken, suffix, ours := parseName(entry.Name())
		whole := suffix == ""
		switch {
		case !ours || path == newest:
		case whole && keep > 0:
			keep--
		case whole || strings.HasPrefix(suffix, unverified) && taken.Before(abandonedBefore):
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}

// parseName reports whether a file's name begins as Shelve's do, and returns the time in it and what follows.
func parseName(name string) (taken time.Time, suffix string, ours bool) {
	end := min(len(name), len(shelvedName))
	taken, err := time.Parse(shelvedName, name[:end])
	return taken, name[end:], err == nil
}
