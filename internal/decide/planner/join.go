package planner

import (
	"math"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/state/ledger"
)

// First plans must fit beside the normal draw of every neighbour that has yet to answer, so on tight transformers they leave
// homes out. The answers make the room, and those homes need wait for no more than that. See journal/late-joiners.md.

// joinersOverload bounds what they may be expected to add to a transformer's time over its limit. That is judged by the quarter hour.
const joinersOverload = 15

// Fewer than one home in joinersOneIn is not worth an exchange of its own, and waits for the next round.
const joinersOneIn = 200

// LeftOut says where an offer's first plans lacked the room for some homes, and how they were steered. The zero value is nowhere.
type LeftOut struct {
	positions []int
	guide     allocate.Guide
	outlook   *forecast.Outlook
}

// Any reports whether there are such homes.
func (l LeftOut) Any() bool { return len(l.positions) > 0 }

// uncalled reports whether a device has no plan for any event. Under protection, each has some plan.
func (m member) uncalled() bool { return m.plan == nil || Protective(m.plan) }

// leftOut is for a round that has proposed first plans.
func (r *round) leftOut(proposals []Proposal) LeftOut {
	l, devices := LeftOut{guide: r.Guide, outlook: r.Outlook}, 0
	for i := range r.sites {
		s, before := &r.sites[i], devices
		var grants []ledger.Grant
		if len(proposals) > 0 && proposals[0].Transformer == s.position {
			grants, proposals = proposals[0].Booking.Grants, proposals[1:]
		}
		for j, m := range s.members {
			if m.uncalled() && !granted(grants, m.account) && (s.Units[j].Spared() || s.planned(j)) && r.newOrder().covers(s.position) {
				devices++
			}
		}
		if devices > before {
			l.positions = append(l.positions, s.position)
		}
	}
	if devices*joinersOneIn < r.Feeder.Homes {
		return LeftOut{}
	}
	return l
}

// Snapshot returns a problem with a copy of as much of its section as Join reads.
func (l LeftOut) Snapshot(p Problem) Problem {
	p.Section = Reading{Positions: l.positions}.Snapshot(p.Section)
	return p
}

// Join makes first plans for those homes, beside the ones that their neighbours now hold.
// It also returns those that are still left out, on transformers where more answers will make more room.
func (l LeftOut) Join(p Problem) (proposals []Proposal, still LeftOut) {
	p = part{Section: p.Section, positions: shedAfter(0, p.Asks), rest: true}.of(p)
	if p.Asks = InReach(p.Now.Minute(), p.Asks); len(p.Asks) == 0 {
		return nil, LeftOut{}
	}
	still = LeftOut{guide: l.guide, outlook: l.outlook}
	r := newRound(p, l.outlook)
	defer r.close()
	r.Local, r.Guide, r.Rise = true, l.guide, l.guide.Rise
	for _, position := range l.positions {
		r.add(position)
	}
	for i := range r.sites {
		for j, m := range r.sites[i].members {
			r.Sites[i].Units[j].Movable = r.Sites[i].Units[j].Movable && m.uncalled()
		}
	}
	r.simulate(allocate.AsPlanned)
	r.First = true
	r.simulate(allocate.Afresh)
	for i := range r.sites {
		s := &r.sites[i]
		proposal := r.joining(s)
		if len(proposal.Booking.Grants) > 0 {
			proposals = append(proposals, proposal)
		}
		waiting := 0
		for j := range s.Units {
			if u := &s.Units[j]; u.Movable && (s.planned(j) || u.Felt) {
				waiting++
			}
		}
		if waiting > len(proposal.Booking.Grants) && !s.view.answered() {
			still.positions = append(still.positions, s.position)
		}
	}
	return proposals, still
}

// joining books a site's joiners, unless they would overload it: these plans may be the last, and nothing would then make up for that.
func (r *round) joining(s *site) (proposal Proposal) {
	if r.hoursOver(s, s.Ideal.Load) <= r.hoursOver(s, s.Following.Load)+measure.Hours(joinersOverload) {
		r.reserveCatchUp(s, &s.Ideal)
		proposal, _ = r.book(s, r.wishes(s, false))
	}
	return proposal
}

// hoursOver returns for how long a load is expected to take a site past its limit.
func (r *round) hoursOver(s *site, load []float32) (hours float32) {
	for k, step := range r.Steps {
		hours += step.Hours * float32(math.Erfc(float64((s.Limit-load[k])/max(s.Swing(), 1e-3))/math.Sqrt2)/2)
	}
	return hours
}
