package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

// A device that knows episodes is given each cut as soon as a plan can hold its recovery. Any other is given one only once the cut
// before it is over, since an override in that cut would otherwise last through both.

// earlier returns the episodes of the cuts that are served, but for the last. They have no slots yet.
func (s *served) earlier() (episodes []protocol.Episode) {
	var cutEnd protocol.Minute
	for _, cut := range slices.SortedFunc(s.cuts, func(a, b commitment.Span) int { return int(a.From - b.From) }) {
		if end, apart := commitment.EpisodeEnd(cutEnd, cut.From); apart && cutEnd != 0 {
			episodes = append(episodes, protocol.Episode{CutEnd: cutEnd, Restart: end, End: end})
		}
		cutEnd = max(cutEnd, cut.Until)
	}
	return episodes
}

// firstEnd returns the end of the episode whose cut is next to end, or zero if that is the last.
func (s *served) firstEnd() protocol.Minute {
	if len(s.standing) > 1 {
		for _, e := range s.earlier() {
			if e.CutEnd > s.now {
				return e.End
			}
		}
	}
	return 0
}

// waitsUntil returns the minute from which a device may not be given cuts yet, or zero if it may be given all.
func (s *served) waitsUntil(d *Device) protocol.Minute {
	if d.Abilities.Has(protocol.Episodes) || d.RecoverOnly {
		return 0
	}
	if end := s.firstEnd(); d.CutEnd <= end {
		return end
	}
	return 0 // its plan has the later cut already
}

// oneAtATime leaves out the orders that a device must wait for.
func (s served) oneAtATime(d *Device) served {
	until := s.waitsUntil(d)
	if until == 0 {
		return s
	}
	return servedBy(slices.DeleteFunc(slices.Clone(s.orders), func(o Order) bool { return o.Start >= until }), s.position, s.now).on(s.street)
}

// someWaitFor reports whether any device that is in touch must wait to be given an order.
func (r *round) someWaitFor(order *Order) bool {
	for i := range r.sites {
		for j, m := range r.sites[i].members {
			u := &r.sites[i].Units[j]
			if !u.Silent && (m.waitsUntil != 0 && m.waitsUntil <= order.Start || u.Overriding && overBefore(u.OverriddenUntil, order.Start)) {
				return true
			}
		}
	}
	return false
}

// leaveToThoseWhoWait takes the part of the devices that must wait off what is wanted in later episodes, or the rest would be planned to give it all.
func (r *round) leaveToThoseWhoWait() {
	var all, waiting float32
	var from protocol.Minute
	for i := range r.sites {
		for j, m := range r.sites[i].members {
			full := r.sites[i].Units[j].Full
			if all += full; m.waitsUntil != 0 {
				waiting, from = waiting+full, max(from, m.waitsUntil)
			}
		}
	}
	for k := range r.Steps {
		if step := &r.Steps[k]; waiting > 0 && step.From >= from {
			step.Ask, step.Promised = step.Ask*(1-waiting/all), step.Promised*(1-waiting/all)
		}
	}
}

// dismissWaiting lets a unit that must wait for a cut leave before it, if it has caught up. Others are kept for a cut that is so near.
func (r *round) dismissWaiting(u *allocate.Unit, waitsUntil protocol.Minute) {
	for k := range r.Steps {
		if waitsUntil != 0 && r.Steps[k].From >= waitsUntil+commitment.Preheat-commitment.LeavingTime {
			u.Dismissed.Add(k)
		}
	}
}

// goOnWarming keeps up preheating that is under way, in minutes too few to begin any. Without its boost, a home would spend its heat before the cut.
func (r *round) goOnWarming(u *allocate.Unit) {
	if c := r.Steps[1].Cut; c != nil && c.Warming == 0 && c.First > 1 && u.Following.LiftUntil >= c.First {
		c.Warming = 1
	}
}
