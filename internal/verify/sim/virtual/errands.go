package virtual

import (
	"cmp"
	"slices"
	"time"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/verify/sim/timed"
	"northmere.example/rebound/protocol"
)

// Planning takes the time that it would on the processors which docs/sizing.md gives the fleet at its full size, whatever the scale of the run.
const (
	simulatingAHome = 14500 * time.Nanosecond // once, through a cut and its recovery
	homesToACore    = 30_000
	fewestCores     = 3
)

// simulatingAll returns how long it takes to simulate each home of a fleet once, with all shards at it together.
func simulatingAll(homes int) time.Duration {
	return simulatingAHome * time.Duration(min(homes/fewestCores, homesToACore))
}

// errands is one shard's share of the processors. An errand is worked out at once when its turn comes, and
// returns when it has had the time that its simulations cost. A more pressing one takes the processors from it.
type errands struct {
	open []*errand
	// running has had the processors since at.
	running   *errand
	at        protocol.Instant
	simulated func(owner.Rank, int) // Options.Simulated
}

type errand struct {
	*owner.Errand
	begun bool
	left  time.Duration
}

func (q *errands) add(e *owner.Errand) { q.open = append(q.open, &errand{Errand: e}) }

func (q *errands) next() protocol.Instant {
	if q.running == nil {
		return timed.Never
	}
	return q.at.Add(protocol.Millis(q.running.left.Milliseconds()))
}

// advance begins and ends the errands that are due, and reports whether any ended. byOwner is now on the owner's clock.
func (q *errands) advance(now, byOwner protocol.Instant, perDevice time.Duration) (ended bool) {
	if q.running != nil {
		q.running.left -= now.Sub(q.at).Duration()
	}
	for q.running, q.at = nil, now; len(q.open) > 0; ended = true {
		e := slices.MinFunc(q.open, func(a, b *errand) int { return cmp.Compare(a.Rank(), b.Rank()) })
		if !e.begun {
			e.begun = true
			e.Begin(byOwner)
			e.Work(func(devices int) bool {
				if e.left += time.Duration(devices) * perDevice; q.simulated != nil {
					q.simulated(e.Rank(), devices)
				}
				return true
			})
		}
		if e.left >= time.Millisecond && perDevice > 0 && !e.Stopped() {
			q.running = e
			break
		}
		q.open = slices.DeleteFunc(q.open, func(other *errand) bool { return other == e })
		e.End(byOwner)
	}
	return ended
}
