package peer

import (
	"bytes"
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"northmere.example/rebound/internal/cluster/replica/fault"
)

func TestEachFetchHasAConnectionOfItsOwn(t *testing.T) {
	const fetches = 3 * callConnections
	reply := bytes.Repeat([]byte("copy"), 1<<18)
	l := newLoop(t, func(context.Context, io.Reader) ([]byte, error) { return reply, nil })
	for range fetches {
		if got, err := l.Fetch(t.Context(), l.address, "test", nil); err != nil || !bytes.Equal(got, reply) {
			t.Fatalf("got %d bytes, %v", len(got), err)
		}
	}
	if n := len(l.dialled()); n < fetches {
		t.Errorf("they shared %d connections", n)
	}
}

// BenchmarkCopies times four replies of 40 MB from another site, which is what a worker asks of each server when a third site is lost.
func BenchmarkCopies(b *testing.B) {
	reply := make([]byte, 40<<20)
	for _, way := range []string{"Call", "Fetch"} {
		b.Run(way, func(b *testing.B) {
			l := newLoop(b, func(context.Context, io.Reader) ([]byte, error) { return reply, nil })
			distance := &fault.Distance{Far: func(string) bool { return true }, RoundTrip: 40 * time.Millisecond}
			l.calls.DialContext, l.fetches.DialContext = distance.Dial, distance.Dial
			ask := map[string]func(context.Context, string, string, io.Reader) ([]byte, error){"Call": l.Call, "Fetch": l.Fetch}[way]
			for b.Loop() {
				var copies sync.WaitGroup
				for range 4 {
					copies.Go(func() {
						if _, err := ask(b.Context(), l.address, "test", nil); err != nil {
							b.Error(err)
						}
					})
				}
				copies.Wait()
			}
		})
	}
}
