package protect

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/protocol"
)

// ReturnSteps is the number of quarter-hours for which the load is followed after an outage.
const ReturnSteps = 24

// usualCharge is about the kWh that a car comes home needing.
const usualCharge = 15

// Outage is a time without power.
type Outage struct{ Lost, Back protocol.Minute }

// Step returns when a quarter-hour after it begins.
func (o Outage) Step(i int) protocol.Minute { return o.Back + protocol.Minute(i)*constraint.FineStep }

// Quarters is a mean load in kW for each of those quarter-hours.
type Quarters [ReturnSteps]float32

// Return is a street's load after an outage: as its devices are told, if none is told anything, and with no outage.
type Return struct{ Load, Uncontrolled, Usual Quarters }

// Heaters sums what enrolled heaters would draw after an outage if left alone, and with no outage.
type Heaters struct{ cold, usual Quarters }

// Unpowered is what is known of a device in an outage.
type Unpowered struct {
	// If Read, its last report had its room Lack degrees under its setpoint.
	Read bool
	Lack float32
	// Gains is the kW of its own draw that its home's lights and appliances usually save it.
	Gains float32
	// Capacity is a tank's kWh.
	Capacity float32
	Caps     protocol.Schedule
	// Turns is its pickup, or nil.
	Turns *protocol.Fallback
}

// AfterOutage follows the street through an outage, given what is known of each unit. If none is Lost, it keeps its usual load.
func (s *Street) AfterOutage(o Outage, devices []Unpowered, heaters *Heaters) (r Return) {
	s.Simulating(len(s.Units))
	r.Usual = s.quarters(o, func(k int, _ protocol.Minute) float32 {
		if o.Lost == 0 {
			return s.Baseline[k]
		}
		return s.settled(k)
	})
	r.Load, r.Uncontrolled = r.Usual, r.Usual
	for i := 0; o.Lost != 0 && i < len(s.Units); i++ {
		u := &s.Units[i]
		s.cool(u, &devices[i], o)
		usual := s.quarters(o, func(k int, _ protocol.Minute) float32 { return u.Drain[k] })
		told, free := s.restart(u, &devices[i], o), s.restart(u, new(Unpowered), o)
		for q := range usual {
			r.Load[q], r.Uncontrolled[q] = r.Load[q]+told[q]-usual[q], r.Uncontrolled[q]+free[q]-usual[q]
			if u.Felt {
				heaters.cold[q], heaters.usual[q] = heaters.cold[q]+free[q], heaters.usual[q]+usual[q]
			}
		}
	}
	return r
}

// settled returns the load in step k with no heater catching up. Baseline has that of an earlier outage, which a restart would count again.
func (s *Street) settled(k int) float32 {
	load := s.Other[k]
	for i := range s.Units {
		load += s.Units[i].Drain[k] - s.Units[i].OwnSupply(k)
	}
	return load
}

// AddUnenrolled has so many kW of heating that nobody controls come back as enrolled heaters would.
func (r *Return) AddUnenrolled(heating float32, like *Heaters) {
	for q, usual := range like.usual {
		if usual > 0 {
			more := heating * (like.cold[q]/usual - 1)
			r.Load[q], r.Uncontrolled[q] = r.Load[q]+more, r.Uncontrolled[q]+more
		}
	}
}

// quarters returns the means of a load, which is asked for minute by minute.
func (s *Street) quarters(o Outage, load func(k int, m protocol.Minute) float32) (means Quarters) {
	for k, m := 0, o.Back; m < o.Step(ReturnSteps); m++ {
		k = s.stepOf(m, k)
		means[(m-o.Back)/constraint.FineStep] += load(k, m) / float32(constraint.FineStep)
	}
	return means
}

// stepOf returns the step, from k on, that is nearest to a minute.
func (s *Street) stepOf(m protocol.Minute, k int) int {
	for k+1 < len(s.Steps) && s.Steps[k].Until <= m {
		k++
	}
	return k
}

// cool takes a unit to the end of an outage.
func (s *Street) cool(u *allocate.Unit, d *Unpowered, o Outage) {
	if u.State = u.Initial; u.Felt && d.Read && !u.Blind && o.Lost < s.Steps[0].From {
		u.Lack = d.Lack // its forecast has taken it to be heating since
	}
	floor, k := u.Floor, 0
	for m := o.Lost; m < o.Back; m += constraint.FineStep {
		for next := s.stepOf(m, k); k < next; k++ {
			u.Begin(k + 1)
		}
		u.Floor = math.MaxInt16
		u.RunHeld(0, u.Drain[k]+d.Gains, measure.Hours(min(constraint.FineStep, o.Back-m)))
	}
	if u.Floor = floor; u.Waits && u.Floors == nil {
		u.Lack = min(u.Lack, d.Capacity/u.Mass)
	} else if u.Waits {
		// A charger's lack is a mean over nights with a car and without, so it draws only as much as a car is likely.
		likely := measure.Clamp(max(slices.Max(u.Drain)/u.Full, u.Lack*u.Mass/usualCharge), resource.LeastShare, 1)
		u.Full, u.Unbounded, u.Least = likely*u.Full, likely*u.Unbounded, likely*u.Least
	}
}

// restart returns what a unit draws from the end of an outage, and leaves it as it was then.
func (s *Street) restart(u *allocate.Unit, d *Unpowered, o Outage) Quarters {
	const hours = 1.0 / 60
	store, held, last := u.Store, true, s.stepOf(o.Back, 0)
	// A thermostat starts afresh, and a compressor rests first.
	store.Satisfied = store.Band > 0 && store.Lack < store.Band
	rested := o.Back + protocol.Minute(60*store.MinRest+0.5)
	if store.Floors != nil {
		store.Floor = store.Floors[last]
	}
	return s.quarters(o, func(k int, m protocol.Minute) float32 {
		if k != last {
			store.Begin(k)
			last = k
		}
		limit := measure.KW(d.Caps.At(m))
		if d.Turns != nil && m-o.Back < d.Turns.Until {
			if limit = 0; d.Turns.Heats(m - o.Back) {
				if limit = store.Turn; store.Waits {
					limit = store.Least
				}
			}
		}
		switch {
		case store.Stopped:
			return 0
		case m < rested:
			store.Lack = store.Coasted(store.Drain[k], hours)
			return 0
		case limit >= 0 && store.Unfit != resource.Doubted:
			held = true
			return store.RunHeld(limit, store.Drain[k], hours)
		case held:
			held = false
			store.Release()
		}
		return store.RunFree(store.Drain[k], hours)
	})
}
