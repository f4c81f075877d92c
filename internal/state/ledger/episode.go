package ledger

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// The earliest-through-latest rule applies within an episode. The plans that a device may hold divide time at the ends of their
// earlier episodes, and the slots whose cuts end in one such interval are rivals. Plans with no earlier episodes leave one interval.

// interval returns the number of the interval in which a cut ends, by the plans that may be held and one more, which may be nil.
func (a *Account) interval(next *protocol.Plan, cutEnd protocol.Minute) (n int) {
	for p := range a.plansWith(next) {
		for _, e := range p.Earlier {
			if e.End < cutEnd {
				n++
			}
		}
	}
	return n
}

// plansWith yields the plans that may be held, and then one more unless it is nil.
func (a *Account) plansWith(next *protocol.Plan) func(func(*protocol.Plan) bool) {
	return func(yield func(*protocol.Plan) bool) {
		for _, p := range a.Plans {
			if !yield(p) {
				return
			}
		}
		if next != nil {
			yield(next)
		}
	}
}

// episodes yields those of a plan's episodes that have a restart slot. An earlier one's is no later than its first turn.
func episodes(p *protocol.Plan) func(func(protocol.Episode) bool) {
	return func(yield func(protocol.Episode) bool) {
		for _, e := range p.Earlier {
			if e.Restart, e.End = min(e.Restart, FirstTurn(p, e.CutEnd)), min(e.End, p.End()); !yield(e) {
				return
			}
		}
		if !Slotless(p) {
			yield(protocol.Episode{CutEnd: p.CutEnd, Restart: p.Restart, End: p.End()})
		}
	}
}

// Rival returns the slot that a plan which may be held names in the same episode as a cut of the next plan, and whether it names any.
func (a *Account) Rival(held, next *protocol.Plan, cutEnd protocol.Minute) (protocol.Minute, bool) {
	for e := range episodes(held) {
		if a.interval(next, e.CutEnd) == a.interval(next, cutEnd) {
			return e.Restart, true
		}
	}
	return 0, false
}

// restartRange is the restart slots that some plans name in one episode, and their largest restart load.
type restartRange struct {
	interval         int
	earliest, latest protocol.Minute
	load             protocol.Watts
}

// appendRestartRanges appends one for each episode, that has yet to end, in which the plans name different slots.
func (a *Account) appendRestartRanges(ranges []restartRange, next *protocol.Plan, now protocol.Minute) []restartRange {
	for p := range a.plansWith(next) {
		for e := range episodes(p) {
			if e.End <= now {
				continue
			}
			n := a.interval(next, e.CutEnd)
			i := slices.IndexFunc(ranges, func(r restartRange) bool { return r.interval == n })
			if i < 0 {
				i, ranges = len(ranges), append(ranges, restartRange{interval: n, earliest: Never})
			}
			r := &ranges[i]
			r.earliest, r.latest, r.load = min(r.earliest, e.Restart), max(r.latest, e.Restart), max(r.load, p.RestartLoad())
		}
	}
	return slices.DeleteFunc(ranges, func(r restartRange) bool { return r.earliest >= r.latest })
}

// charge adds the load, from the earliest slot through the latest, to a span that has only its start. It ends the span where that changes.
func (r *restartRange) charge(span *Span) {
	if span.From < r.earliest {
		span.Until = min(span.Until, r.earliest)
	} else if span.From <= r.latest {
		span.Until, span.Granted = min(span.Until, r.latest+1), max(span.Granted, r.load)
	}
}

// AlignEpisodes brings a plan's earlier episodes into line with caps that have changed, and with a cut that ends sooner.
func AlignEpisodes(p *protocol.Plan) {
	p.Earlier = slices.Clone(p.Earlier)
	for i := range p.Earlier {
		e := &p.Earlier[i]
		e.Restart = max(1, min(e.Restart, FirstTurn(p, e.CutEnd)))
	}
	// What is left of an episode whose cut is gone is the recovery of the one before.
	for n := len(p.Earlier); n > 0 && p.CutEnd <= p.Earlier[n-1].End; n-- {
		p.Restart, p.Earlier = p.Earlier[n-1].Restart, p.Earlier[:n-1]
	}
}
