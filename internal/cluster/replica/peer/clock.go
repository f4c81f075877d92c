package peer

import (
	"cmp"
	"context"
	"io"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/quiet"
)

const (
	probeEvery = 500 * time.Millisecond
	// probeTimeout is longer than any silence that an election would put up with.
	probeTimeout = 5 * time.Second
	keptSamples  = 4
)

// Clock is how a peer's clock compares with this server's.
type Clock struct {
	// Known is false if the peer has not answered lately.
	Known bool
	// The peer is ahead by Offset, give or take Uncertainty.
	Offset, Uncertainty time.Duration
}

// Clock returns the sharpest of the last few readings of a peer's clock.
func (t *Transport) Clock(address string) Clock {
	l := t.link(address)
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.samples) == 0 {
		return Clock{}
	}
	return slices.MinFunc(l.samples, func(a, b Clock) int { return cmp.Compare(a.Uncertainty, b.Uncertainty) })
}

func (t *Transport) tellTime(context.Context, io.Reader) ([]byte, error) {
	return t.config.Now().UTC().MarshalBinary()
}

// probe reads the peer's clock, which also shows whether the peer is there.
func (l *link) probe() {
	defer func() { sleep(l.ctx, quiet.UntilBeat(time.Now(), probeEvery)) }()
	ctx, cancel := context.WithTimeout(l.ctx, probeTimeout)
	defer cancel()
	began, ours := time.Now(), l.transport.config.Now()
	reply, err := l.transport.post(ctx, l.address, callPath+"clock", nil)
	halfTrip := time.Since(began) / 2
	l.timeProbe(2 * halfTrip)
	l.transport.config.Probed()
	var theirs time.Time
	switch {
	case ctx.Err() != nil:
		l.endSession()
	case err != nil || theirs.UnmarshalBinary(reply) != nil:
		l.record(Clock{})
	default:
		l.record(Clock{Known: true, Offset: theirs.Sub(ours) - halfTrip, Uncertainty: halfTrip})
	}
}

// record adds a reading, and drops those that it contradicts, so that a stepped clock shows at once.
func (l *link) record(reading Clock) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !reading.Known {
		l.samples = nil
		return
	}
	l.samples = slices.DeleteFunc(l.samples, func(old Clock) bool {
		return (old.Offset - reading.Offset).Abs() > old.Uncertainty+reading.Uncertainty
	})
	l.samples = append(l.samples[max(0, len(l.samples)-keptSamples+1):], reading)
}
