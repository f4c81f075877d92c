package judge

import (
	"slices"

	"northmere.example/rebound/protocol"
)

const (
	// grace is the minutes by which the judge's clock and rounding may differ from the dispatcher's, on the end of a catching up.
	grace = 3
	// roundingWatts is the like for sums.
	roundingWatts = 2
)

// booking checks that the plans booked together pass no limit, however they end, and whatever their forecast says.
// It is judged once they have left a server.
type booking struct {
	*Figures
	ledger  *ledgerLog
	parties []party
	// peakOther is the highest other load in its forecast, or in any earlier one.
	peakOther protocol.Watts
}

// party is one device's part in a booking.
type party struct {
	*DeviceFigures
	house
	log *deviceLog
	// owed is its debt at the time, by the judge's own count.
	owed float64
	// fresh is the plan that the booking gave it, from when that is sent until it is judged.
	fresh *protocol.Plan
	// pickup is the one that it was in at the time, or nil.
	pickup *begunPickup
}

// awaitedPlan is one that has been booked, and not yet sent.
type awaitedPlan struct {
	*booking
	party *party
}

func (j *Judge) addFigures(ledger *ledgerLog, at protocol.Instant, f *Figures) {
	ledger.judgeBookings(at, &j.tally)
	ledger.peakOther = max(ledger.peakOther, slices.Max(append([]protocol.Watts{0}, f.Other...)))
	b := &booking{Figures: f, ledger: ledger, peakOther: ledger.peakOther, parties: make([]party, len(f.Devices))}
	for i := range f.Devices {
		row := &f.Devices[i]
		d := j.device(row.Device)
		d.debt.advance(d.following, f.Minute)
		h := houseOf(row)
		h.wasCold = d.debt.wasCold
		d.debt.house, d.reckoned = h, true
		if len(d.awaited) == 0 {
			d.earlier = slices.DeleteFunc(d.earlier, func(p *protocol.Plan) bool { return p.Version < row.Held })
		}
		if b.parties[i] = (party{DeviceFigures: row, house: d.debt.house, log: d, owed: d.owedAt(f.Minute)}); row.Booked {
			d.awaited = append(d.awaited, awaitedPlan{b, &b.parties[i]})
		}
		b.parties[i].pickup = d.pickupIn(f.Minute)
	}
}

// owedAt returns the debt as of a booking made in minute m, and forgets what came before. A booking that commits late
// is seen after plans stored since, which have moved the debt on through minutes that its judging will count again.
func (d *deviceLog) owedAt(m protocol.Minute) float64 {
	d.left = slices.DeleteFunc(d.left, func(l leftPlan) bool { return l.until <= m })
	if len(d.left) == 0 {
		return d.debt.owed
	}
	then := d.left[0].debt
	then.advance(d.left[0].plan, m)
	return then.owed
}

// match finds the booking of a plan that has just been sent, and checks its restart slot. An operator's release has no booking.
func (d *deviceLog) match(at protocol.Instant, plan *protocol.Plan, tally *Tally) {
	if !d.reckoned {
		return
	}
	if i := slices.IndexFunc(d.awaited, func(a awaitedPlan) bool { return a.party.Issued == plan.Version }); i >= 0 {
		a := d.awaited[i]
		if a.party.fresh = plan; !slices.Contains(a.ledger.unjudged, a.booking) {
			a.ledger.unjudged = append(a.ledger.unjudged, a.booking)
		}
		d.checkHold(at, a.party.DeviceFigures, plan, tally)
		if slot, ok := d.honestSlot(plan, a.Minute); !ok {
			tally.violate(&tally.Violations.OverbookedMinutes, at, "%s: plan %d restarts at %s, and names %s as its slot",
				d.id, plan.Version, stamp(slot.Start()), stamp(plan.Restart.Start()))
		}
	}
	d.awaited = slices.DeleteFunc(d.awaited, func(a awaitedPlan) bool { return a.party.Issued <= plan.Version })
	d.earlier = append(d.earlier, plan)
}

func (l *ledgerLog) judgeBookings(at protocol.Instant, tally *Tally) {
	for _, b := range l.unjudged {
		b.judge(at, tally)
	}
	l.unjudged = nil
}

// judge finds the minutes that are past a bound, and to which one of the booking's plans has added.
func (b *booking) judge(at protocol.Instant, tally *Tally) {
	var normal float64
	var sums, own []demand
	for i := range b.parties {
		p := &b.parties[i]
		if own = p.after(own[:0], b.Minute); len(own) == 0 && p.Issued > 0 {
			// Its plans are not known here, and it may well be held. Either it has left them since
			// this booking was reserved, or it is on the wrong transformer, and logged by another part of the run.
			continue
		}
		normal += p.normal
		sums = append(sums, make([]demand, max(0, len(own)-len(sums)))...)
		for k, d := range own {
			sum := &sums[k] // less the normal draws, which go on for ever
			sum.turns, sum.driven = sum.turns+d.turns, sum.driven+d.driven
			sum.withNormal, sum.total = sum.withNormal+d.withNormal-p.normal, sum.total+d.total-p.normal
		}
	}
	usual, largest := usualAndLargest(b.parties)
	var added []demand
	for k, sum := range sums {
		m := b.Minute + protocol.Minute(k)
		room := float64(b.Limit - b.otherLoad(m))
		over := demand{withNormal: sum.withNormal + normal - room, total: sum.total + normal - max(room, usual+float64(b.peakOther-b.otherLoad(m))), driven: sum.driven - max(float64(b.Limit), largest)}
		if sum.turns == 0 {
			over.withNormal = 0
		}
		excess := max(over.withNormal, over.total, over.driven)
		if excess <= roundingWatts || b.ledger.overbooked[m] {
			continue
		}
		if added == nil {
			added = b.additions(len(sums))
		}
		if a := added[k]; min(a.turns+a.withNormal, over.withNormal) > roundingWatts || min(a.total, over.total) > roundingWatts || min(a.driven, over.driven) > roundingWatts {
			b.ledger.overbooked[m] = true
			tally.violate(&tally.Violations.OverbookedMinutes, at, "%s: a booking lets devices draw %.0f W at %s, %.0f W more than fits",
				b.ledger.id, sum.total+normal, stamp(m.Start()), excess)
		}
	}
	for i := range b.parties {
		b.parties[i].fresh = nil
	}
}

// otherLoad returns the forecast for minute m, or for the nearest that has one. It is never less than nothing.
func (f *Figures) otherLoad(m protocol.Minute) protocol.Watts {
	if len(f.Other) == 0 {
		return 0
	}
	return max(0, f.Other[min(max(0, int(m-f.OtherFrom)/15), len(f.Other)-1)])
}

// after returns the device's demand once the booking was made, for all that its own acknowledgements tell.
func (p *party) after(minutes []demand, from protocol.Minute) []demand {
	for _, plan := range p.log.plans {
		if plan.Version <= p.Issued && p.log.possible(plan.Version) {
			minutes = p.worstOf(minutes, plan.Plan, p.owed, grace, from)
			if followed := p.pickingUp(p.pickup, plan.Plan, 0, from); followed != nil && !p.pickup.left && p.pickup.knownIn(from) {
				minutes = p.worstOf(minutes, followed, p.owed, grace, from)
			}
		}
	}
	if p.log.acked == 0 && p.log.held == 0 {
		p.mayHoldNone(minutes)
	}
	return minutes
}

// before returns the most that the dispatcher can have been counting for it until then, in so many minutes.
func (p *party) before(length int, from protocol.Minute) []demand {
	var minutes []demand
	var inForce []*protocol.Plan
	acknowledged := false
	for _, plan := range p.log.earlier {
		if plan.Version < p.Issued {
			owed := max(p.owed, float64(p.Owed)*60)
			minutes, acknowledged = p.worstOf(minutes, plan, owed, 0, from), acknowledged || plan.Version == p.Held
			if p.strips > 0 {
				// Where their last minute is barely needed, rounding may have stopped them before it, and the rest then takes longer.
				sooner := p.house
				sooner.cold += p.gains
				minutes = sooner.worstOf(minutes, plan, owed, 0, from)
			}
			// The dispatcher knows the return of power only to the minute.
			for _, pickup := range p.pickup.counted(from) {
				for later := protocol.Minute(-1); later <= 1; later++ {
					if followed := p.pickingUp(pickup, plan, later, from); followed != nil {
						minutes = p.worstOf(minutes, followed, owed, 0, from)
					}
				}
			}
			if plan.End() > from {
				inForce = append(inForce, plan)
			}
		}
	}
	for len(minutes) < length {
		minutes = append(minutes, demand{withNormal: p.normal, total: p.normal})
	}
	// Rounding may have let the dispatcher's catching up last a little longer.
	for k := len(minutes) - 1; k > 0; k-- {
		for _, earlier := range minutes[max(0, k-grace):k] {
			if earlier.driven > earlier.turns {
				minutes[k].atLeast(0, 0, earlier.driven)
			}
		}
	}
	for k, charges := 0, chargesOf(inForce, from); k < length && len(inForce) > 1; k++ {
		granted, _ := charges.at(from + protocol.Minute(k))
		minutes[k].atLeast(float64(granted), float64(granted), 0)
	}
	if !acknowledged {
		p.mayHoldNone(minutes)
	}
	return minutes
}

func (p *party) mayHoldNone(minutes []demand) {
	for k := range minutes {
		minutes[k].atLeast(0, p.normal, 0)
	}
}

// additions returns what the booking's own plans add in each minute.
func (b *booking) additions(length int) []demand {
	added := make([]demand, length)
	for i := range b.parties {
		p := &b.parties[i]
		if p.fresh == nil {
			continue
		}
		before, after := p.before(length, b.Minute), p.worstOf(nil, p.fresh, p.owed, grace, b.Minute)
		for k := range added {
			is, was, a := demand{withNormal: p.normal, total: p.normal}, before[k], &added[k]
			if k < len(after) {
				is = after[k]
			}
			a.turns, a.withNormal = a.turns+max(0, is.turns-was.turns), a.withNormal+max(0, is.withNormal-was.withNormal)
			a.total, a.driven = a.total+max(0, is.total-was.total), a.driven+max(0, is.driven-was.driven)
		}
	}
	return added
}
