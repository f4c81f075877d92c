package virtual

import (
	"maps"
	"slices"

	"northmere.example/rebound/internal/cluster/replica"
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
type commitLog struct {
	chance  chance.Stream
	delay   protocol.Millis
	pending []proposal
}

type proposal struct {
	commits protocol.Instant
	command any
	done    func(result any, err error)
}

func (l *commitLog) propose(now protocol.Instant, command any, done func(any, error)) {
	l.pending = append(l.pending, proposal{now.Add(l.delay), command, done})
}

func (l *commitLog) next() protocol.Instant {
	if len(l.pending) == 0 {
		return timed.Never
	}
	return l.pending[0].commits
}

// commit applies the proposals that have committed by now.
func (l *commitLog) commit(now protocol.Instant, apply func(command any) any) {
	for l.next() <= now {
		first := l.pending[0]
		l.pending[0], l.pending = proposal{}, l.pending[1:]
		first.done(apply(first.command), nil)
	}
}

// interrupt ends a term. The first few proposals in flight reached the next leader, and the rest are lost.
func (l *commitLog) interrupt(apply func(command any) any) {
	inFlight, survivors := l.pending, l.chance.Below(len(l.pending)+1)
	l.pending = nil
	for i, p := range inFlight {
		if i < survivors {
			apply(p.command)
		}
		p.done(nil, replica.ErrUnknownOutcome)
	}
}

// rows is a group's table.
type rows map[string][]byte

// Put implements replica.Rows.
func (r rows) Put(key, value []byte) { r[string(key)] = slices.Clone(value) }

// DeleteRange implements replica.Rows.
func (r rows) DeleteRange(from, until []byte) {
	maps.DeleteFunc(r, func(key string, _ []byte) bool { return within(key, from, until) })
}

func (r rows) scan(from, until []byte, visit func(key, value []byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(r)) {
		if within(key, from, until) && !visit([]byte(key), r[key]) {
			return
		}
	}
}

func within(key string, from, until []byte) bool {
	return key >= string(from) && (len(until) == 0 || key < string(until))
}
