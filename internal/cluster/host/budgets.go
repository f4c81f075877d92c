package host

import (
	"time"

	"northmere.example/rebound/schema"
)

// Work comes in four classes. Safety (withdrawals, restrictions, replanning) and calls have no
// budget, and the owner puts them in order. Upkeep (imports of history) and views have the budgets
// in this file. journal/budgets.md has the reasons.
const (
	// previewsAtOnce is how many previews one server takes from operators. It refuses more.
	previewsAtOnce = 4
	// While safety work or a call is due on a shard, upkeep and views get one part in optionalShare of its time.
	optionalShare = 5
	// optionalSlice is how much of them a shard does in one turn, though it finishes any piece that it begins.
	optionalSlice = time.Millisecond
)

var errTooManyPreviews = schema.Errorf(schema.Unavailable, "this server is working on %d previews already; try again in a moment, and poll less often", previewsAtOnce)

// slots is a budget of things at once. It holds a token for each that is free.
type slots chan struct{}

func newSlots(n int) slots {
	s := make(slots, n)
	for range n {
		s.free()
	}
	return s
}

func (s slots) free() { s <- struct{}{} }

// AdmitPreview takes a place for an operator's preview until done is called, or refuses it at once.
func (h *Host) AdmitPreview() (done func(), err error) {
	select {
	case <-h.previews:
		return h.previews.free, nil
	default:
		return nil, errTooManyPreviews
	}
}

// optional is work that waits behind all else. A shard has one queue for upkeep and views, and one for the brief
// views that go into the answer to a change. Each has its own share, so that those never wait for the others.
type optional struct {
	queue chan input
	// spent is the time that they have had beyond their share, as of the timer's reading at.
	spent, at time.Duration
}

// serveOptional does a slice of a queue. If more pressing work is due, it does so only within the queue's share.
// It reports whether anything was waiting.
func (g *Shard) serveOptional(b *optional, pressed bool) bool {
	if len(b.queue) == 0 {
		return false
	}
	now := g.host.Elapsed()
	if b.spent = max(0, b.spent-(now-b.at)/optionalShare); !pressed {
		b.spent = 0
	}
	for b.at = now; len(b.queue) > 0 && b.spent < optionalSlice; now = g.host.Elapsed() {
		(<-b.queue)(g.owner, g.clock.Now())
		b.spent += g.host.Elapsed() - now
	}
	if g.owner != nil {
		g.flush()
	}
	return true
}
