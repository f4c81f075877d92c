package store

import (
	"errors"
	"log/slog"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble repeats failed background work at once, and for ever. A fault has come to stay
// when it has shown retries times, over retryFor, with no flush or compaction done meanwhile.
const (
	retries  = 10
	retryFor = 5 * time.Second
)

// background tells the errors of Pebble's background work that pass from those that do not.
type background struct {
	log  *slog.Logger
	stop func(error)

	mu     sync.Mutex
	errors int
	since  time.Time
}

func (b *background) listen(to *pebble.EventListener) {
	to.BackgroundError = b.failed
	to.FlushEnd = func(info pebble.FlushInfo) { b.ended(info.Err) }
	to.CompactionEnd = func(info pebble.CompactionInfo) { b.ended(info.Err) }
}

func (b *background) ended(err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err == nil {
		b.errors = 0
	}
}

func (b *background) failed(err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.errors++; b.errors == 1 {
		b.since = time.Now()
	}
	err = classify(err)
	needsPerson := errors.Is(err, ErrDamaged) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EROFS)
	outOfFiles := errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) // they are freed again, however long that takes
	switch {
	case needsPerson, !outOfFiles && b.errors >= retries && time.Since(b.since) >= retryFor:
		b.stop(err)
	case b.errors == 1:
		b.log.Error("storage failed at some work, and is trying it again", "detail", err)
	}
}
