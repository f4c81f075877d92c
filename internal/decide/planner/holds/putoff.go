package holds

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/protocol"
)

// PutOff moves the restarts that have lost their room on a transformer, as after a derating. The feeder's ceiling has no say, since they only spread out.
//
// A restart is charged from its old time through its new one until it is answered, so none can pass another in a full ledger.
// They keep their order, and the last moves first. Each round then frees the minutes that the next needs.
func (x *Section) PutOff() {
	var sites []*Site
	cutEnd := x.Now
	for _, s := range x.Sites {
		for i := range s.Thermostats {
			if t := &s.Thermostats[i]; x.mayPutOff(t) && s.lostRoom(t.Plan) {
				sites, cutEnd = append(sites, s), max(cutEnd, t.Plan.CutEnd)
				break
			}
		}
	}
	if len(sites) > 0 {
		x.open(cutEnd)
	}
	for _, s := range sites {
		if slices.ContainsFunc(s.Thermostats, func(t Thermostat) bool { return t.Answering }) {
			continue
		}
		for _, m := range slices.Backward(x.spread(s)) {
			t := m.thermostat
			plan := m.plan(t.Plan.Hold.From, x.minute(m.to), x.Now, m.is)
			plan.Events, plan.CutEnd, plan.FloorBelow = t.Plan.Events, t.Plan.CutEnd, min(plan.FloorBelow, t.Plan.FloorBelow)
			if m.account.FinishHold(plan, x.Now); s.grant(t, plan, x.Now) {
				x.addEffect(s, m)
			}
		}
	}
}

func (x *Section) mayPutOff(t *Thermostat) bool {
	return t.Movable && t.Plan != nil && t.Plan.Hold.Any() && !t.Outdated && !t.Misplaced && !t.Excluded && x.endCanMove(t)
}

// left returns the kW that a site's ledger has in minute m. It is negative where that is overbooked.
func (s *Site) left(m protocol.Minute) float32 {
	i := min(int(m-s.Draft.From), len(s.Draft.Room)-1)
	return measure.KW(min(s.Draft.Room[i], s.Draft.Spare[i]))
}

func (s *Site) lostRoom(plan *protocol.Plan) bool {
	for m := plan.Hold.Until; m < plan.End(); m++ {
		if s.left(m)+s.Slack(m) < 0 {
			return true
		}
	}
	return false
}

// spread returns the moves that would give a site's restarts room again, in the order of their ends. One that would have none anywhere stays.
func (x *Section) spread(s *Site) (moves []move) {
	var movers []*Thermostat
	room, slack := x.sample(s.left, len(x.room)), x.sample(s.Slack, len(x.room))
	// charged visits what a thermostat's present plan takes beyond its allowance.
	charged := func(t *Thermostat, visit func(k int, kW float32)) {
		p := t.Plan
		for k := x.slotAfter(p.Hold.Until - protocol.EarlyRise); k < min(len(room), x.slotAfter(max(p.End(), p.Hold.WarmBy))); k++ {
			load := p.Hold.Warming
			if x.minute(k) < p.End() {
				load = p.RestartLoad()
			}
			visit(k, measure.KW(max(0, load-t.Normal)))
		}
	}
	for i := range s.Thermostats {
		if t := &s.Thermostats[i]; x.mayPutOff(t) {
			movers = append(movers, t)
			charged(t, func(k int, kW float32) { room[k] += kW })
		}
	}
	slices.SortStableFunc(movers, func(a, b *Thermostat) int { return cmp.Compare(a.Plan.Hold.Until, b.Plan.Hold.Until) })
	var previous int
	for _, t := range movers {
		hold := t.Plan.Hold
		start, old := x.slotAfter(hold.From), x.slotAfter(hold.Until)
		stays := old >= previous
		charged(t, func(k int, kW float32) { stays = stays && (x.minute(k) >= t.Plan.End() || kW <= room[k]+slack[k]) })
		// One that is hurried would go back into the room that it has left to an earlier one.
		t.Hurried = false
		if last := min(x.slotAfter(t.Plan.CutEnd+lingerTime), x.slotAfter(t.FreeBy)-1-mostRestartSlots, len(room)-tailSlots); !stays && old < last {
			r := newResponse(t, &s.Ledger.Accounts[t.Account], hold.Offset, x.minute(start), hold.Until, last-start)
			k := max(old+1, previous)
			for k <= last && !r.fitsSite(room, k, r.riseAfter(k-start)) {
				k++
			}
			if k <= last {
				m := move{r, start, old, k, r.riseAfter(old - start), r.riseAfter(k - start)}
				r.chargeSite(room, k, m.is)
				moves, previous = append(moves, m), k
				continue
			}
		}
		charged(t, func(k int, kW float32) { room[k] -= kW })
	}
	return moves
}
