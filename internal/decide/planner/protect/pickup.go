package protect

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/protocol"
)

// PickupPeriod is the length of a heater's cycle after a power cut. Each has its first turn within one, unless a hub keeps it warm.
const PickupPeriod protocol.Minute = 40

const (
	// A heater's turns give it from leastPickup to mostPickup times its need on the coldest step, as there is room. Less would
	// leave homes at their floors, which no schedule holds, and more would add up to a peak on the feeder.
	leastPickup = 0.7
	mostPickup  = 1.1
	// pickupSigmas is the margin kept for other load, which also comes back high.
	pickupSigmas = 0.5
	// If no plan takes over, homes leave their schedules one at a time between these minutes.
	firstLeaves = 75
	lastLeaves  = 315
	// Tanks and cars have no turn before othersWait, and then a quarter of each othersPeriod.
	othersWait, othersPeriod = 120, 3 * PickupPeriod
)

// Pickup returns each unit's turns for the return of power, at whatever time of day that comes.
// Those that cannot follow any are taken to run flat out.
func (s *Street) Pickup(follows func(unit int) bool) []protocol.Fallback {
	var heaters, cars []int
	room, turns := s.Limit, make([]protocol.Fallback, len(s.Units))
	for k := range s.Steps {
		if room = min(room, s.Limit-s.Other[k]-pickupSigmas*s.Error[k]); s.shared(k) && s.shares[k].limited {
			room = min(room, s.shares[k].usual-s.Other[k])
		}
	}
	for i := range s.Units {
		switch u := &s.Units[i]; {
		case LeansOnStrips(u):
			room -= u.Unbounded + u.Surge
		case !follows(i):
			room -= u.Unbounded
		case u.Felt:
			heaters = append(heaters, i)
		case u.Floors != nil:
			cars = append(cars, i)
		default:
			turns[i] = s.waitingTurns(u)
		}
	}
	share := s.pickupShare(heaters, room)
	// The largest go first, and the small ones fill the gaps.
	slices.SortStableFunc(heaters, func(a, b int) int { return cmp.Compare(s.Units[b].Full, s.Units[a].Full) })
	var load cycle
	for _, i := range heaters {
		u := &s.Units[i]
		on := pickupTurn(u, share)
		turns[i] = protocol.Fallback{Wait: load.place(on, u.Full, s.Offset), On: on, Period: PickupPeriod, Until: s.pickupEnd(u)}
		if u.BySetpoint && u.Surge > 0 && u.FloorBelow < 2*protocol.StripsLoss {
			// Its hub must hold it so near its setpoint that it heats as the power returns, which stands for its first turn.
			turns[i].Wait = min(turns[i].Wait+PickupPeriod, turns[i].Until)
		}
	}
	s.queueCars(turns, cars, load, room)
	return turns
}

// LeansOnStrips reports whether a heat pump's compressor, running all the time, would give less than any schedule must.
func LeansOnStrips(u *allocate.Unit) bool {
	return u.Surge > 0 && u.Full < leastPickup*(u.Full+(slices.Max(u.Drain)-u.Full)*resource.SurgeEfficiency)
}

// pickupEnd returns when a unit's schedule ends.
func (s *Street) pickupEnd(u *allocate.Unit) protocol.Minute {
	return protocol.Minute(firstLeaves + (lastLeaves-firstLeaves)*(float32(u.Home)+s.Offset)/float32(s.Homes))
}

// waitingTurns returns the schedule of a unit whose lack nobody feels. A battery has no turn.
func (s *Street) waitingTurns(u *allocate.Unit) protocol.Fallback {
	if u.Supply != nil {
		return protocol.Fallback{Until: s.pickupEnd(u)}
	}
	wait := min(protocol.Minute(othersWait)+othersPeriod*protocol.Minute(u.Home)/protocol.Minute(s.Homes), s.pickupEnd(u))
	return protocol.Fallback{Wait: wait, On: othersPeriod / 4, Period: othersPeriod, Until: s.pickupEnd(u)}
}

// pickupShare returns the most of their need that some heaters can all be given within some room.
func (s *Street) pickupShare(heaters []int, room float32) float32 {
	const step = 0.02
	for share := float32(mostPickup); share > leastPickup; share -= step {
		var mean float32
		for _, i := range heaters {
			mean += s.Units[i].Full * float32(pickupTurn(&s.Units[i], share)) / float32(PickupPeriod)
		}
		if mean <= room {
			return share
		}
	}
	return leastPickup
}

// PickupBounds returns the shortest and the longest turn that a heater is ever given.
func PickupBounds(u *allocate.Unit) (least, most protocol.Minute) {
	return pickupTurn(u, leastPickup), pickupTurn(u, mostPickup)
}

// pickupTurn returns the minutes of each period that give a heater a share of its need. They allow for its least run and rest.
func pickupTurn(u *allocate.Unit, share float32) protocol.Minute {
	const shortest = 5
	duty := measure.Clamp(share*slices.Max(u.Drain)/max(u.Full, 0.001), 0, 1)
	on := max(protocol.Minute(duty*float32(PickupPeriod)+0.5), protocol.Minute(u.MinRun*60)+1, shortest)
	if on > PickupPeriod-protocol.Minute(u.MinRest*60) {
		return PickupPeriod
	}
	return on
}

// cycle is the load in each minute of a period.
type cycle [PickupPeriod]float32

// place adds a turn where the load is least, and returns its first minute. Among equals it takes the first from an offset, of 0 to 1,
// so that transformers differ.
func (c *cycle) place(on protocol.Minute, draw, offset float32) (wait protocol.Minute) {
	least := float32(-1)
	for i := range PickupPeriod {
		from := (i + protocol.Minute(offset*float32(PickupPeriod))) % PickupPeriod
		var sum float32
		for m := from; m < from+on; m++ {
			sum += c[m%PickupPeriod] * c[m%PickupPeriod]
		}
		if least < 0 || sum < least*0.999 {
			least, wait = sum, from
		}
	}
	for m := wait; m < wait+on; m++ {
		c[m%PickupPeriod] += draw
	}
	return wait
}
