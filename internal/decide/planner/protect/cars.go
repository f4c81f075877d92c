package protect

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/protocol"
)

// A car whose schedule ends draws in full for hours. Turns for all would only leave them to finish together, so cars
// get none, and each schedule ends when there is room for a whole charge.

const (
	// Few cars charge for longer than longCharge. A tank that is let go runs for about tankRun.
	longCharge, tankRun protocol.Minute = 270, 30
	queueStep           protocol.Minute = 10
	// A heater runs through its whole swing, and makes up for the outage too.
	usualOutageHours = 1
)

// night is a load in each queueStep from the return of power.
type night [(protocol.LongestPickup + longCharge) / queueStep]float32

func (n *night) add(from, until protocol.Minute, kW float32) {
	for i := from / queueStep; i < until/queueStep; i++ {
		n[i] += kW
	}
}

// queueCars gives cars their schedules, in the room that the others' turns leave.
func (s *Street) queueCars(turns []protocol.Fallback, cars []int, room float32) {
	if len(cars) == 0 {
		return
	}
	var load night
	var variance float32
	for i, own := range turns {
		if u := &s.Units[i]; own.On > 0 {
			need, from, run := min(u.Full, slices.Max(u.Drain)), own.Wait, tankRun
			if !u.Waits {
				owed := 2*u.Band*u.Mass + need*usualOutageHours
				from, run = own.Until, protocol.Minute(min(60*owed/max(u.Full-need, 0.001), float32(longCharge)))
			}
			load.add(0, protocol.LongestPickup+longCharge, need)
			load.add(from, from+run, u.Full-need)
			variance += u.Variance(need)
		}
	}
	room -= measure.Sqrt(variance)
	// The feeder has yet to get over the homes that nobody controls, so cars begin early only where that spares their transformer.
	if early := s.placeCars(turns, cars, load, room, PickupPeriod); s.placeCars(turns, cars, load, room, othersWait) > early+variance {
		s.placeCars(turns, cars, load, room, PickupPeriod)
	}
}

// placeCars starts each car, from some minute on, when it adds least to the squared excess over the room. It returns that.
func (s *Street) placeCars(turns []protocol.Fallback, cars []int, load night, room float32, from protocol.Minute) (excess float32) {
	// Streets begin at different times, so that the feeder's cars do not start together.
	from += protocol.Minute(s.Offset*float32(PickupPeriod)) / queueStep * queueStep
	for place, i := range cars {
		turns[i].Until = from + (protocol.LongestPickup-from)/queueStep*protocol.Minute(place)/protocol.Minute(max(len(cars)-1, 1))*queueStep
		load.add(turns[i].Until, turns[i].Until+longCharge, s.Units[i].Full)
	}
	const passes = 3
	for _, i := range slices.Repeat(cars, passes) {
		u, least := &s.Units[i], float32(math.MaxFloat32)
		load.add(turns[i].Until, turns[i].Until+longCharge, -u.Full)
		for start := from; start <= protocol.LongestPickup; start += queueStep {
			var cost float32
			for _, kW := range load[start/queueStep:][:longCharge/queueStep] {
				was, is := max(0, kW-room), max(0, kW+u.Full-room)
				cost += is*is - was*was
			}
			if cost < least {
				least, turns[i] = cost, protocol.Fallback{Wait: start, Until: start}
			}
		}
		load.add(turns[i].Until, turns[i].Until+longCharge, u.Full)
	}
	for _, kW := range load {
		excess += max(0, kW-room) * max(0, kW-room)
	}
	return excess
}
