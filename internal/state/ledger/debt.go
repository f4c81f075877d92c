package ledger

import (
	"iter"
	"math"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// A device that has been held back runs flat out once it is free, until it has caught up. The ledger
// works out for how long from its plans alone: each minute under a cap adds about the normal draw less the cap
// to what a heater owes, and each minute of discharge adds to what a battery owes.

const (
	// ShortestCatchUp is charged after any cap, since even a warm home calls for heat when it is let go.
	ShortestCatchUp protocol.Minute = 15
	// RunningOn is how long a thermostat takes to reach the top of its swing. One that has been held does not stop before.
	RunningOn protocol.Minute = 45
	// LongestCatchUp bounds a debt, as the comfort floor bounds the real one.
	LongestCatchUp protocol.Minute = 6 * 60
	// Night is the time over which a car's normal draw is a mean. All of that energy may be wanted as soon as the car is held.
	Night protocol.Minute = 12 * 60
	// stripsAfter is the time with no heat after which a home may be cold enough for its backup strips.
	stripsAfter protocol.Minute = 3 * 60
)

// WattMinutes is energy in the ledger's own units.
type WattMinutes int64

func energy(w protocol.Watts, m protocol.Minute) WattMinutes { return WattMinutes(w) * WattMinutes(m) }

// Nameplate is what the ledger needs of a device's enrolment.
type Nameplate struct {
	Rated, Strips protocol.Watts
	// Usable is a battery's or a tank's capacity above its reserve.
	Usable protocol.WattHours
	Kind   grid.Kind
	// Exports means that it may supply more than its home draws.
	Exports bool
	// Run is the shortest turn in which its compressor starts.
	Run protocol.Minute
}

// NameplateOf returns a device's nameplate.
func NameplateOf(d *grid.Device) Nameplate {
	return Nameplate{Rated: d.Rated, Strips: d.Strips, Usable: max(0, d.Capacity-d.Reserve), Kind: d.Kind, Exports: d.MayExport, Run: protocol.Minute(d.MinRun/protocol.OneMinute) + 1}
}

// Draws returns what the device draws flat out, without any strips that would join in.
func (a *Account) Draws() protocol.Watts { return max(a.Nameplate.Rated, a.Running) }

// plate returns its nameplate as corrected by what it has been seen to draw.
func (a *Account) plate() Nameplate {
	n := a.Nameplate
	n.Rated, n.Strips = a.Draws(), max(0, n.Rated+n.Strips-a.Draws())
	return n
}

// believed returns the normal draw that the ledger reckons with, given a forecast of it.
// A heater that drew less than a quarter of its rating would not be worth holding.
func (a *Account) believed(normal protocol.Watts) protocol.Watts {
	if normal = min(normal, maxCap); a.Departed || !a.Nameplate.Kind.Warms() {
		return normal
	}
	return max(normal, a.Nameplate.Rated/4)
}

// debtor is how one device runs up a debt and repays it, under one forecast.
type debtor struct {
	Nameplate
	normal protocol.Watts
	// needs is what a minute with no heat adds to the debt. It is an eighth less than normal, which is a mean over the
	// whole night: a cool house loses less, and a cut comes before the coldest hours. See journal/charging-for-the-cold.md.
	needs protocol.Watts
	// repays is what a minute at its rated power takes off the debt.
	repays protocol.Watts
	// As a cap ends it owes from least to most, and above cold its strips may run once it is free.
	least, most, cold WattMinutes
	// swing is what a heater owes as its plan begins, since it may then be anywhere in its thermostat's swing.
	swing WattMinutes
}

func (a *Account) debtor(normal protocol.Watts) debtor {
	if a.Departed || a.Nameplate.Rated == 0 {
		return debtor{normal: a.believed(normal)} // it owes nothing here
	}
	d := debtor{Nameplate: a.plate(), normal: a.believed(normal), cold: math.MaxInt64}
	d.needs = d.normal * 7 / 8
	d.repays = max(d.Rated-d.needs, d.Rated/8, 1)
	d.least, d.most = energy(d.repays, ShortestCatchUp), energy(d.repays, LongestCatchUp)
	if d.Kind.Stores() {
		d.most = max(d.least, min(d.most, withLosses(WattMinutes(d.Usable)*60)))
		return d
	}
	if d.Kind.Visits() {
		d.most = max(d.least, min(d.most, energy(d.normal, Night)))
		d.swing = d.most
		return d
	}
	if d.swing = energy(d.repays, RunningOn); d.Strips > 0 {
		// The more it normally draws, the lower its debt is bounded. That must not put its strips out of reach.
		d.cold = max(0, min(energy(d.normal, stripsAfter), d.most-energy(d.repays+d.Strips/3, ShortestCatchUp)))
	}
	return d
}

// capped returns what a minute under a cap adds to the debt. It is negative for a turn.
func (d *debtor) capped(limit protocol.Watts) WattMinutes {
	return energy(d.needs-min(limit, d.Rated), 1)
}

// discharging returns what a minute adds in which a battery may supply up to limit.
func (d *debtor) discharging(limit protocol.Watts) WattMinutes {
	return withLosses(energy(min(max(0, limit), d.Rated), 1))
}

// withLosses returns what a battery draws to put back what it has supplied.
func withLosses(supplied WattMinutes) WattMinutes { return supplied + supplied/8 }

// course follows one plan forwards, with what its device would owe under it.
type course struct {
	caps, discharge cursor
	begins          protocol.Minute // when its first cap does
	owed            WattMinutes
	debtless        bool // only its caps count
	// These hold from the last call of enter until the minute that it returned.
	catchUp protocol.Watts
	rate    WattMinutes // by which the debt grows in a minute
}

func newCourse(p *protocol.Plan, owed WattMinutes) course {
	if p.Hold.Any() { // its caps bind nothing, and chargeHold has its catching up
		return course{caps: cursor{watts: protocol.Free}, discharge: cursor{watts: protocol.Free}, owed: owed}
	}
	c := course{caps: cursor{p.Caps, protocol.Free}, discharge: cursor{p.Discharge, protocol.Free}, owed: owed}
	if len(p.Caps) > 0 {
		c.begins = p.Caps[0].From
	}
	return c
}

// enter moves to minute m, and returns the next minute in which the device's state changes.
func (c *course) enter(d *debtor, m protocol.Minute) protocol.Minute {
	next := min(c.caps.advance(m), c.discharge.advance(m))
	if c.begins > m {
		next = min(next, c.begins) // in a pickup's course, that may be no step of the caps
	}
	c.owed, c.catchUp, c.rate = min(c.owed, d.most), 0, d.discharging(c.discharge.watts)
	if c.caps.watts != protocol.Free {
		c.rate += d.capped(c.caps.watts)
		return next
	}
	if c.owed == 0 || c.rate > 0 || c.debtless {
		return next
	}
	left := c.owed
	c.catchUp, c.rate = d.Rated, -energy(d.repays, 1)
	if c.owed > d.cold {
		// A watt of strips gives about a third of the heat of a watt of compressor.
		left, c.catchUp, c.rate = c.owed-d.cold, d.Rated+d.Strips, c.rate-energy(d.Strips/3, 1)
	}
	return min(next, m+protocol.Minute((left-c.rate-1)/-c.rate))
}

// pass lets the minutes go by from the one last entered, no further than the one that enter returned.
func (c *course) pass(d *debtor, from, until protocol.Minute) {
	var least WattMinutes
	if rest := c.caps.rest; len(rest) > 0 && rest[0] == (protocol.Step{From: until, Watts: protocol.Free}) {
		least = d.least
	} else if until == c.begins {
		least = d.swing
	}
	c.owed = min(max(c.owed+c.rate*WattMinutes(until-from), least), d.most)
}

// owedUnder returns what the device owes as minute m begins, if it has followed p.
func (a *Account) owedUnder(p *protocol.Plan, m protocol.Minute) WattMinutes {
	owed := a.owedUnderCaps(p, m)
	if a.PickupEndUnder(p) > a.OwedAt {
		for r := range a.Pickup.Rotas {
			owed = max(owed, a.owedUnderCaps(a.pickingUp(p, r.Turns, r.Back), m))
		}
	}
	if a.PickupEndUnder(p) > m {
		owed = max(owed, a.debtor(a.Normal).swing) // as under a plan that took over then
	}
	return owed
}

func (a *Account) owedUnderCaps(p *protocol.Plan, m protocol.Minute) WattMinutes {
	if m <= a.OwedAt { // as it is for most of a booking, which then need not fetch the plan
		return a.Owed
	}
	d, c := a.debtor(a.Normal), newCourse(p, a.Owed)
	for from := a.OwedAt; from < m; {
		until := min(m, c.enter(&d, from))
		c.pass(&d, from, until)
		from = until
	}
	return c.owed
}

// Owes returns the most that the device may owe as minute now begins.
func (a *Account) Owes(now protocol.Minute) (owed WattMinutes) {
	for _, p := range a.Plans {
		owed = max(owed, a.owedUnder(p, now))
	}
	return owed
}

// Behind returns what the device would owe as minute m begins, if it followed p from now on.
func (a *Account) Behind(p *protocol.Plan, now, m protocol.Minute) WattMinutes {
	follower := *a
	follower.settle(now)
	return follower.owedUnder(p, m)
}

// Debts yields what the device would owe at each step of some caps, if it followed them from now on, under a forecast of its normal draw.
func (a *Account) Debts(caps protocol.Schedule, normal protocol.Watts, now protocol.Minute) iter.Seq2[protocol.Minute, WattMinutes] {
	return func(yield func(protocol.Minute, WattMinutes) bool) {
		d, c := a.debtor(normal), newCourse(&protocol.Plan{Caps: caps}, a.Owes(now))
		d.most = math.MaxInt64 // the floor is what bounds a debt, and this is to tell how near that is
		for from := now; from < caps.End(); {
			until := c.enter(&d, from)
			if c.pass(&d, from, until); !yield(until, c.owed) {
				return
			}
			from = until
		}
	}
}

// Needs returns what so many minutes with no heat add to the device's debt.
func (a *Account) Needs(minutes protocol.Minute) WattMinutes {
	return energy(a.debtor(a.Normal).needs, minutes)
}

// settle brings the debt up to date. It must precede any change to the plans or the
// normal draw, so that a plan which is replaced leaves its debt behind.
func (a *Account) settle(now protocol.Minute) {
	a.Owed, a.OwedAt = a.Owes(now), now
	a.closePickup(now)
}

// advance is settle for an answer or a release, which are taken even on a clock that may be behind.
// Dating the debt back would let it be repaid in minutes that are already counted.
func (a *Account) advance(now protocol.Minute) { a.settle(max(now, a.OwedAt)) }

// Debt follows what a device owes through a plan that is still being made, so that a planner can leave room for its catching up.
type Debt struct {
	debtor
	owed WattMinutes
}

// Debt returns what the device owes now, under a forecast of its normal draw.
func (a *Account) Debt(normal protocol.Watts, now protocol.Minute) Debt {
	return Debt{a.debtor(normal), a.Owes(now)}
}

// Owed returns what is owed so far.
func (d *Debt) Owed() WattMinutes { return d.owed }

// Begin starts a plan's first cap.
func (d *Debt) Begin() { d.owed = max(d.owed, d.swing) }

// Hold lets some minutes pass under a cap, and with a limit on discharge.
func (d *Debt) Hold(limit, discharge protocol.Watts, minutes protocol.Minute) {
	d.owed = min(max(0, d.owed+(d.capped(limit)+d.discharging(discharge))*WattMinutes(minutes)), d.most)
}

// Release ends a cap.
func (d *Debt) Release() { d.owed = max(d.owed, d.least) }

// Free lets some minutes pass under no cap, and returns the most that is charged for catching up in them.
func (d *Debt) Free(minutes protocol.Minute) (charged protocol.Watts) {
	if d.owed == 0 {
		return 0
	}
	c := newCourse(&protocol.Plan{}, d.owed)
	for from := protocol.Minute(0); from < minutes; {
		until := min(minutes, c.enter(&d.debtor, from))
		c.pass(&d.debtor, from, until)
		from, charged = until, max(charged, c.catchUp)
	}
	d.owed = c.owed
	return charged
}
