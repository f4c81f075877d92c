package ledger

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// The earliest-through-latest rule applies within an episode. Whether two slots are in one depends on their own two plans alone,
// so one more plan never lowers a charge, and ruling one out never raises it.

// rivals reports whether two plans' cuts end with no episode of either plan ending between them.
func rivals(p, q *protocol.Plan, a, b protocol.Minute) bool {
	between := func(e protocol.Episode) bool { return min(a, b) <= e.End && e.End < max(a, b) }
	return !slices.ContainsFunc(p.Earlier, between) && !slices.ContainsFunc(q.Earlier, between)
}

// plansWith yields some plans, and then one more unless it is nil.
func plansWith(held []*protocol.Plan, next *protocol.Plan) func(func(*protocol.Plan) bool) {
	return func(yield func(*protocol.Plan) bool) {
		for _, p := range held {
			if !yield(p) {
				return
			}
		}
		if next != nil {
			yield(next)
		}
	}
}

// episodes yields those of a plan's episodes that have a restart slot.
func episodes(p *protocol.Plan) func(func(protocol.Episode) bool) {
	return func(yield func(protocol.Episode) bool) {
		for _, e := range p.Earlier {
			if e.Restart, e.End = earlierSlot(p, e), min(e.End, p.End()); !yield(e) {
				return
			}
		}
		if !Slotless(p) {
			yield(protocol.Episode{CutEnd: p.CutEnd, Restart: p.Restart, End: p.End()})
		}
	}
}

// Rival returns the slot that a plan which may be held names in the same episode as a cut of the next plan, and whether it names any.
func Rival(held, next *protocol.Plan, cutEnd protocol.Minute) (protocol.Minute, bool) {
	for e := range episodes(held) {
		if rivals(held, next, e.CutEnd, cutEnd) {
			return e.Restart, true
		}
	}
	return 0, false
}

// restartRange is the minutes from one restart slot through a rival one, and the larger of their plans' restart loads.
type restartRange struct {
	earliest, latest protocol.Minute
	load             protocol.Watts
}

// appendRestartRanges appends those of every two plans that may be held, with one more unless it is nil.
func (a *Account) appendRestartRanges(ranges []restartRange, next *protocol.Plan, now protocol.Minute) []restartRange {
	for p := range plansWith(a.Plans, next) {
		for q := range plansWith(a.Plans, next) {
			// A plan's own episodes are rivals too, if its last cut ends before the one before is over.
			if ranges = appendRivalries(ranges, p, q, now); q == p {
				break
			}
		}
	}
	return ranges
}

// appendRivalries adds a range for each episode, that has yet to end, in which two plans name different slots. It joins those that it can.
func appendRivalries(ranges []restartRange, p, q *protocol.Plan, now protocol.Minute) []restartRange {
	for e := range episodes(p) {
		for f := range episodes(q) {
			if e.Restart == f.Restart || min(e.End, f.End) <= now || !rivals(p, q, e.CutEnd, f.CutEnd) {
				continue
			}
			r := restartRange{min(e.Restart, f.Restart), max(e.Restart, f.Restart), max(p.RestartLoad(), q.RestartLoad())}
			if i := slices.IndexFunc(ranges, r.joins); i >= 0 {
				ranges[i].earliest, ranges[i].latest = min(ranges[i].earliest, r.earliest), max(ranges[i].latest, r.latest)
			} else {
				ranges = append(ranges, r)
			}
		}
	}
	return ranges
}

func (r *restartRange) joins(s restartRange) bool {
	return r.load == s.load && r.earliest <= s.latest && s.earliest <= r.latest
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
		e.Restart = max(1, earlierSlot(p, *e))
	}
	// What is left of an episode whose cut is gone is the recovery of the one before.
	for n := len(p.Earlier); n > 0 && p.CutEnd <= p.Earlier[n-1].End; n-- {
		p.Restart, p.Earlier = p.Earlier[n-1].Restart, p.Earlier[:n-1]
	}
}

// earlierSlot returns the slot of an earlier episode. Like a last one's, it is no later than the first turn after its cut, nor than the plan's end.
func earlierSlot(p *protocol.Plan, e protocol.Episode) protocol.Minute {
	return min(e.Restart, FirstTurn(p, e.CutEnd), p.End())
}
