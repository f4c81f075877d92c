package virtual

import (
	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/internal/verify/sim/timed"
	"northmere.example/rebound/protocol"
)

// lead is what a group's host needs to know of its seat. The zero value means that it has no owner.
type lead struct {
	term uint64
	// skew is the error of the owner's clock, and doubted says that its peers do not agree with it.
	skew    protocol.Millis
	doubted bool
}

func (s seat) lead() lead {
	if s.owner == nil {
		return lead{}
	}
	return lead{s.term, s.owner.skew, s.owner.doubted}
}

// commitLog holds a group's proposals until they commit, which they do in order.
type commitLog[T any] struct {
	chance  chance.Stream
	delay   protocol.Millis
	pending []proposal[T]
}

type proposal[T any] struct {
	commits protocol.Instant
	entry   T
}

func (l *commitLog[T]) propose(now protocol.Instant, entry T) {
	l.pending = append(l.pending, proposal[T]{now.Add(l.delay), entry})
}

func (l *commitLog[T]) next() protocol.Instant {
	if len(l.pending) == 0 {
		return timed.Never
	}
	return l.pending[0].commits
}

func (l *commitLog[T]) take() T {
	entry := l.pending[0].entry
	l.pending[0], l.pending = proposal[T]{}, l.pending[1:]
	return entry
}

// interrupt ends a term. It returns the first few proposals in flight, which reached the next leader; the rest are lost.
func (l *commitLog[T]) interrupt() (survivors []T) {
	for range l.chance.Below(len(l.pending) + 1) {
		survivors = append(survivors, l.take())
	}
	l.pending = nil
	return survivors
}
