package holds

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/protocol"
)

// worthMoving is the fewest slots by which an end is brought forward. Each move costs a write.
const worthMoving = 3

// Move brings the holds that have been sent into line with the orders. A hold that has yet to begin is taken back if its cut is gone or has moved.
// Otherwise only its end can change: to after a cut that has grown, or as soon as there is room after one that has been given up.
//
// The ledger charges a restart from its old time through its new one until the thermostat has answered, so this takes several rounds.
func (x *Section) Move() {
	type mover struct {
		*Thermostat
		site *Site
	}
	var movers []mover
	cutEnd := x.Now
	for _, s := range x.Sites {
		for i := range s.Thermostats {
			if t := &s.Thermostats[i]; t.Movable && t.Plan != nil && t.Plan.Hold.Any() && (t.Outdated || t.Hurried || t.Misplaced) {
				movers, cutEnd = append(movers, mover{t, s}), max(cutEnd, t.Terms.CutEnd, t.Plan.CutEnd)
			}
		}
	}
	if len(movers) == 0 {
		return
	}
	x.open(cutEnd)
	// A short move takes the least room, and frees the minutes that the next needs.
	slices.SortStableFunc(movers, func(a, b mover) int { return cmp.Compare(a.Plan.Hold.Until, b.Plan.Hold.Until) })
	risen := make([]float32, len(x.room))
	for _, m := range movers {
		switch t, hold := m.Thermostat, m.Plan.Hold; {
		case (hold.From >= t.Terms.CutEnd || t.Misplaced) && hold.From >= x.Now+t.Leeway.Lead(1):
			x.takeBack(m.site, t)
		case x.endCanMove(t) && x.moveEnd(m.site, t, risen):
		case t.Outdated && t.Terms.CutEnd <= t.Plan.CutEnd:
			plan := *t.Plan
			plan.Events, plan.CutEnd = t.Terms.Events, cmp.Or(t.Terms.CutEnd, x.Now)
			m.site.Ledger.Accounts[t.Account].FinishHold(&plan, x.Now)
			m.site.grant(t, &plan, x.Now)
		}
	}
}

func (x *Section) takeBack(s *Site, t *Thermostat) {
	if !s.grant(t, &protocol.Plan{Events: t.Plan.Events, CutEnd: min(t.Plan.CutEnd, x.Now), AdoptBy: t.Plan.Hold.From}, x.Now) {
		return
	}
	was, is := Series{From: s.Effect.From}, Series{From: s.Effect.From}
	was.AddEffect(t.House, t.Plan.Hold)
	is.AddEffect(t.House, protocol.Hold{})
	for k, kW := range was.KW {
		m := was.From + protocol.Minute(k)*Slot
		s.Effect.Add(m, is.At(m)-kW)
	}
}

// moveEnd gives a hold the first end after its cut that has room, if that is worth a write. Risen has the kW that moves have added to each slot.
func (x *Section) moveEnd(s *Site, t *Thermostat, risen []float32) bool {
	hold := t.Plan.Hold
	start, old := x.slotAfter(hold.From), x.slotAfter(hold.Until)
	first, last := max(x.slotAfter(max(t.Terms.CutEnd, x.Now+t.Leeway.Lead(2))+protocol.EarlyRise), start+2), old-worthMoving
	if hold.Until < t.Terms.CutEnd {
		last = x.slotAfter(min(t.Terms.CutEnd+recoveryTime/2, t.FreeBy)) - mostRestartSlots
	}
	if last = min(last, len(x.room)-tailSlots); first > last {
		return false
	}
	r := newResponse(t, &s.Ledger.Accounts[t.Account], hold.Offset, x.minute(start), x.minute(first), max(old, last)-start)
	was := r.riseAfter(old - start)
	for k := first; k <= last; k++ {
		is := r.riseAfter(k - start)
		plan := r.plan(hold.From, x.minute(k), x.Now, is)
		plan.CutEnd, plan.FloorBelow = cmp.Or(plan.CutEnd, x.Now), min(plan.FloorBelow, t.Plan.FloorBelow)
		r.account.FinishHold(plan, x.Now)
		m := move{r, start, old, k, was, is}
		if risen[k] > pace*float32(x.thermostats) || !m.fits(x.room) || !m.fitsOnAverage(s.spare) || !s.grant(t, plan, x.Now) {
			continue
		}
		m.take(x.room)
		m.take(s.spare)
		risen[k] += measure.KW(is.load - t.Normal)
		x.addEffect(s, m)
		return true
	}
	return false
}

// endCanMove reports whether there is time to write another end for a thermostat's hold.
func (x *Section) endCanMove(t *Thermostat) bool {
	return t.Plan.Hold.Until-protocol.EarlyRise >= x.Now+t.Leeway.Lead(2)
}

func (x *Section) addEffect(s *Site, m move) {
	for k := min(m.from, m.to); k < max(m.from, m.to)+tailSlots; k++ {
		s.Effect.Add(x.minute(k), m.at(k, m.start, m.to, m.is)-m.at(k, m.start, m.from, m.was))
	}
}
