package reconcile

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// In a freeze no planner moves turns to the homes that need them most. So once nothing else is left to do, warm homes
// give up the turns that keep cold ones waiting, and the next wave shares the room out, coldest first.

// tradeAhead is how far ahead temperatures are trusted for that.
const tradeAhead protocol.Minute = 4 * 60

// missedTurn is one that the feeder had room for, and the transformer had not.
type missedTurn struct {
	*leaver
	from, until protocol.Minute
}

// trades reports whether turns go to the cold. On a transformer that has lost room they do not: homes that are
// equally warm cycle in step once they are free, and it could not carry that.
func (r *Reconciler) trades() bool { return r.State.Frozen && !r.starved && !r.unattended }

// tradeTurns adds plans with fewer turns for warm homes, wherever that makes room for a turn that a cold one has missed.
func (r *Reconciler) tradeTurns() {
	if len(r.missed) == 0 || len(r.wave()) > 0 {
		return
	}
	neighbours := r.neighbours(false)
	r.hope(nil)
	r.allowForRunningOn(r.hoped.Spare)
	feeder, room, spare := allotment{r.allotted.from, slices.Clone(r.allotted.left)}, allotment{r.Now, r.hoped.Room}, allotment{r.Now, r.hoped.Spare}
	hoped := map[int]protocol.Schedule{}
	for _, t := range r.missed {
		caps, traded := hoped[t.account]
		if !traded {
			caps = t.old.Caps
		}
		if !r.callsForHeat(t.account, caps, t.from) || r.nearlyCaughtUp(t.leaver, r.owes(t.leaver, caps, t.from)) || !feeder.fits(caps, t.from, t.until, t.turn) {
			continue
		}
		lacking := t.turn - min(slices.Min(room.span(t.from, t.until))-t.margin(), slices.Min(spare.span(t.from, t.until)))
		donors, freed := r.donors(neighbours, t, caps, lacking)
		if freed < lacking {
			continue
		}
		for _, n := range donors {
			n.caps = fill(n.caps, t.from, t.until, 0)
		}
		room.take(t.from, t.until, t.turn-freed)
		spare.take(t.from, t.until, t.turn-freed)
		feeder.give(caps, t.from, t.until, t.turn)
		hoped[t.account] = fill(caps, t.from, t.until, t.turn)
	}
	for i := range neighbours {
		r.lower(&neighbours[i])
	}
}

// donors returns the warmest neighbours that can spare their turns for a missed one, until they free what is lacking.
// Each must stay warm, and be left lacking less than the cold home even once that has had the turn, or the turn would go back and forth.
func (r *Reconciler) donors(neighbours []neighbour, t missedTurn, caps protocol.Schedule, lacking protocol.Watts) (donors []*neighbour, freed protocol.Watts) {
	lack := func(account int, caps protocol.Schedule) ledger.WattMinutes {
		return r.colder(account) + r.ledger.Accounts[account].Behind(&protocol.Plan{Caps: caps}, r.Now, t.until)
	}
	coldLack := lack(t.account, fill(caps, t.from, t.until, t.turn))
	for i := range neighbours {
		n, a := &neighbours[i], &r.ledger.Accounts[neighbours[i].account]
		if !canSpare(n.caps, t.from, t.until, a.Nameplate.Run) || t.from < r.originFor(a) || !r.feeder.knows(a.Slot) {
			continue
		}
		without := fill(n.caps, t.from, t.until, 0)
		if n.owed = lack(n.account, without); n.owed < coldLack && !r.callsForHeat(n.account, without, t.until) && !r.fallsToFloor(n, without, t.from) {
			donors = append(donors, n)
		}
	}
	slices.SortStableFunc(donors, func(a, b *neighbour) int { return cmp.Compare(a.owed, b.owed) })
	for i, n := range donors {
		if freed >= lacking {
			return donors[:i], freed
		}
		freed += n.caps.At(t.from)
	}
	return donors, freed
}

// canSpare reports whether some caps have a turn throughout a range of minutes, and what is left on either side would be none, or long enough for a run.
func canSpare(caps protocol.Schedule, from, until, run protocol.Minute) bool {
	if caps.At(from) <= 0 {
		return false
	}
	step := caps.Index(from)
	before, after := from-caps[step].From, caps[step+1].From-until
	return (before == 0 || before >= run) && (after == 0 || after >= run)
}

// callsForHeat reports whether a home is known to be below its thermostat's swing as minute m begins, if it follows some caps.
func (r *Reconciler) callsForHeat(account int, caps protocol.Schedule, m protocol.Minute) bool {
	slot := r.ledger.Accounts[account].Slot
	h := r.feeder.heaters[slot]
	return r.feeder.knows(slot) && deepest(h, fill(caps, m, ledger.Never, protocol.Free), r.Now, m-1) > h.Deadband/2
}
