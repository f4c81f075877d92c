package peer

import (
	"bytes"
	"context"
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

// probe times a round trip, which also shows whether the peer is there, and what it has had of each stream.
func (l *link) probe() {
	defer func() { sleep(l.ctx, quiet.UntilBeat(time.Now(), probeEvery)) }()
	ctx, cancel := context.WithTimeout(l.ctx, probeTimeout)
	defer cancel()
	began := time.Now()
	flows, question := l.askAfterStreams()
	// Even a refusal is an answer.
	answer, header, err := l.transport.exchange(ctx, l.transport.client, l.address, callPath+"clock", bytes.NewReader(question))
	if err == nil {
		l.judgeStreams(flows, answer)
	}
	if err != nil {
		l.missProbe()
	}
	l.timeProbe(time.Since(began), l.transport.waitedAtEitherEnd(header))
	l.transport.config.Probed(err)
	if ctx.Err() != nil {
		l.endSession()
	}
}
