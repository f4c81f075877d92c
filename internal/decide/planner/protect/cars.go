package protect

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/protocol"
)

// A car whose schedule ends draws in full for hours. Turns for all would only leave them to finish together, so cars
// get none, and each schedule ends when there is room for a whole charge.

const (
	// Few cars charge for longer than longCharge.
	longCharge protocol.Minute = 260
	queueStep  protocol.Minute = 10
	// Heaters and tanks make up for an outage of about usualOutageHours.
	usualOutageHours = 2
)

// night is the kW beyond the room in each queueStep from the return of power.
type night [(protocol.LongestPickup + longCharge) / queueStep]float32

// visit is one way in which the cars may come, and the night that follows.
type visit struct {
	comes, takes protocol.Minute
	weight       float32
	night
}

// charging returns the steps in which a car charges, if it is let go in some minute.
func (v *visit) charging(from protocol.Minute) []float32 {
	return v.night[max(from, v.comes)/queueStep:][:v.takes/queueStep]
}

// visits are weighed together, since a schedule knows neither what cars will need nor when they will come.
type visits [4]visit

func (vs *visits) add(from protocol.Minute, kW float32) {
	for v := range vs {
		steps := vs[v].charging(from)
		for i := range steps {
			steps[i] += kW
		}
	}
}

// cost returns what one more car would add to the squared excess.
func (vs *visits) cost(from protocol.Minute, more float32) (cost float32) {
	for v := range vs {
		for _, kW := range vs[v].charging(from) {
			if is := kW + more; is > 0 {
				cost += vs[v].weight * (is*is - max(0, kW)*kW)
			}
		}
	}
	return cost
}

// queueCars gives cars their schedules, in the room that the others' turns leave.
// The feeder has yet to get over the homes that nobody controls, so cars and tanks begin early only where that spares their transformer.
func (s *Street) queueCars(turns []protocol.Fallback, cars []int, heaters cycle, room float32) {
	if len(cars) == 0 {
		return
	}
	load, variance := s.besideCars(turns, room)
	excess := s.placeCars(turns, cars, load, othersWait)
	if excess <= variance {
		return
	}
	// Tanks that waited would catch up in the hours that the cars need, so they fill the gaps between heaters' turns.
	early := slices.Clone(turns)
	for i := range early {
		if u, own := &s.Units[i], &early[i]; u.Waits && own.On > 0 {
			own.On, own.Period = PickupPeriod/4, PickupPeriod
			own.Wait = min(PickupPeriod+heaters.place(own.On, u.Full, s.Offset), own.Until)
		}
	}
	if load, _ = s.besideCars(early, room); s.placeCars(early, cars, load, PickupPeriod)+variance < excess {
		copy(turns, early)
	}
}

// besideCars follows heaters and tanks through their schedules and their catching up, with a margin for those that have left.
// It also returns the variance of their load once all have.
func (s *Street) besideCars(turns []protocol.Fallback, room float32) (load night, variance float32) {
	var variances night
	hours := measure.Hours(queueStep)
	for i, own := range turns {
		if own.On == 0 {
			continue
		}
		u := &s.Units[i]
		need := s.steadyNeed(u)
		owed := need*usualOutageHours + u.Band*u.Mass
		for j := range load {
			most := u.Full
			switch m := protocol.Minute(j) * queueStep; {
			case m >= own.Until:
				variances[j] += u.Variance(need)
			case u.Felt:
				most *= float32(own.On) / float32(own.Period)
			case !own.Heats(m):
				most = 0
			}
			draw := min(most, need+owed/hours)
			load[j], owed = load[j]+draw, owed+(need-draw)*hours
		}
	}
	for j := range load {
		load[j] += measure.Sqrt(variances[j]) - room
	}
	return load, slices.Max(variances[:])
}

// steadyNeed returns what a heater draws on its coldest step, or a tank over the day.
func (s *Street) steadyNeed(u *allocate.Unit) float32 {
	if u.Felt {
		return min(u.Full, slices.Max(u.Drain))
	}
	var kWh, hours float32
	for k, step := range s.Steps {
		kWh, hours = kWh+u.Drain[k]*step.Hours, hours+step.Hours
	}
	return kWh / hours
}

// placeCars starts each car, from some minute on, when it adds least to the squared excess over the room. It returns that.
func (s *Street) placeCars(turns []protocol.Fallback, cars []int, load night, from protocol.Minute) (excess float32) {
	vs := visits{{0, longCharge, 2, load}, {0, 180, 1, load}, {0, 110, 1, load}, {120, 180, 0.5, load}}
	// Streets begin at different times, so that the feeder's cars do not start together.
	from += protocol.Minute(s.Offset*float32(PickupPeriod)) / queueStep * queueStep
	for place, i := range cars {
		turns[i].Until = from + (protocol.LongestPickup-from)/queueStep*protocol.Minute(place)/protocol.Minute(len(cars)+1)*queueStep
		vs.add(turns[i].Until, s.Units[i].Full)
	}
	const passes = 3
	for _, i := range slices.Repeat(cars, passes) {
		u, least := &s.Units[i], float32(math.MaxFloat32)
		vs.add(turns[i].Until, -u.Full)
		for start := from; start <= protocol.LongestPickup && least > 0; start += queueStep {
			if cost := vs.cost(start, u.Full); cost < least {
				least, turns[i] = cost, protocol.Fallback{Wait: start, Until: start}
			}
		}
		vs.add(turns[i].Until, u.Full)
	}
	for v := range vs {
		for _, kW := range vs[v].night {
			excess += vs[v].weight * max(0, kW) * kW
		}
	}
	return excess
}
