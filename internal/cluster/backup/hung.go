package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"northmere.example/rebound/internal/base/clock"
)

// The shelf is often a mount of other storage. If that stops answering, a call to it neither returns nor can be interrupted.

const (
	probeEvery = time.Second
	hungAfter  = 30 * time.Second
)

// calls bounds those that are out, since each holds a thread, and every retry may leave more behind.
var calls = make(chan struct{}, 1024)

// detached waits for a call to the shelf only until ctx ends.
func detached(ctx context.Context, call func() error) error {
	select {
	case calls <- struct{}{}:
	default:
		return fmt.Errorf("%d calls to the backups' storage have never returned; mend it, and restart this server", cap(calls))
	}
	done := make(chan error, 1)
	go func() {
		done <- call()
		<-calls
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// whileAnswering returns a context that ends if dir stops answering. A large backup may rightly take long, so that is no sign.
func whileAnswering(ctx context.Context, dir string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for clock.Sleep(ctx, probeEvery) {
			limit := time.AfterFunc(hungAfter, func() { cancel(fmt.Errorf("%s has not answered for %v", dir, hungAfter)) })
			_ = detached(ctx, func() error { // an error is an answer too
				_, err := os.Stat(filepath.Join(dir, rand.Text())) // no cache knows this name
				return err
			})
			limit.Stop()
		}
	}()
	return ctx, func() { cancel(nil) }
}
