package peer

import (
	"context"
	"io"
	"time"

	"northmere.example/rebound/internal/base/quiet"
)

const (
	probeEvery = 500 * time.Millisecond
	// probeTimeout is longer than any silence that an election would put up with.
	probeTimeout = 5 * time.Second
)

// Watch keeps a peer probed, even if nothing is being sent to it.
func (t *Transport) Watch(address string) { t.link(address) }

func answerProbe(context.Context, io.Reader) ([]byte, error) { return nil, nil }

// probe times a round trip, which also shows whether the peer is there.
func (l *link) probe() {
	defer func() { sleep(l.ctx, quiet.UntilBeat(time.Now(), probeEvery)) }()
	ctx, cancel := context.WithTimeout(l.ctx, probeTimeout)
	defer cancel()
	began := time.Now()
	_, _ = l.transport.post(ctx, l.address, callPath+"clock", nil) // even a refusal is an answer
	l.timeProbe(time.Since(began))
	l.transport.config.Probed()
	if ctx.Err() != nil {
		l.endSession()
	}
}
