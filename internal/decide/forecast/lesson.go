package forecast

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	// lessonMinutes is how often houses learn.
	lessonMinutes protocol.Minute = 5
	// lessonNoise is the error in one lesson's rise in temperature, in degrees.
	// A coarse sensor's is larger, but cancels from one lesson to the next.
	lessonNoise = 0.008
	// A miss of more degrees than this is put down to an open window or a sunlit sensor.
	surprising = 0.3
	// Evidence fades over about a week.
	lessonKeep = 1 - float64(lessonMinutes)/(7*24*60)
	// Only a house known this well can tell the weather from its own habits.
	wellKnown = 0.1
)

// checkpoint is a heater's reading at the start of a lesson.
type checkpoint struct {
	at     protocol.Instant
	drawn  protocol.WattHours
	indoor protocol.CentiC
}

// lesson is what a house did over a few minutes.
type lesson struct{ hours, watts, indoor, aboveWalls, rise float32 }

// pendingLesson returns what the house has done since its checkpoint, if that was its ordinary life and is fresh.
func (d *device) pendingLesson() (lesson, bool) {
	if !d.undisturbed(d.lesson.at) || d.At.Sub(d.lesson.at) > 30*protocol.OneMinute || d.lesson.at < d.PowerBackAt.Start() {
		return lesson{}, false
	}
	return d.sinceCheckpoint()
}

func (d *device) sinceCheckpoint() (lesson, bool) {
	during, energy := d.At.Sub(d.lesson.at), d.Drawn-d.lesson.drawn
	if during < 2*protocol.OneMinute || during > 3*protocol.Hour || !PossibleEnergy(energy, protocol.Watts(d.plant.most()), during) {
		return lesson{}, false
	}
	l := lesson{hours: hours(during), indoor: celsius(d.indoor+d.lesson.indoor) / 2, rise: celsius(d.indoor - d.lesson.indoor)}
	l.watts, l.aboveWalls = float32(energy)/l.hours, l.indoor-d.wallTemperature()
	const fastestRise = 30 // degrees an hour; beyond it the sensor is at fault
	return l, max(l.rise, -l.rise) <= fastestRise*l.hours
}

// miss returns how much more the house warmed than its model says.
func (d *device) miss(l lesson, a air) float32 {
	spare := d.plant.heat(l.watts, a) - d.house.loss*(l.indoor-a.balance)
	return l.rise - l.hours*(d.house.warming*spare-d.house.exchange*l.aboveWalls)
}

// surveyInto adds how far the house fell short of its model. Heat that warmed it
// is accounted for, so it matters little whether it happened to be on. The sum is
// kept linear in each house's model: dividing by a noisy estimate would bias it.
func (d *device) surveyInto(s *survey, l lesson, a air, typical house) {
	fullRise := l.hours * typical.warming * d.plant.output(a)
	perDegree := d.house.loss
	if d.plant.kind == grid.HeatPump {
		perDegree += copSlope * d.house.loss * (l.indoor - a.balance)
	}
	s.add(-min(max(d.miss(l, a), -surprising), surprising)/fullRise, l.hours*d.house.warming*perDegree/fullRise)
	s.shared += d.wallError(l) / fullRise
}

func (d *device) study(l lesson, a air) {
	heat, lift := d.plant.heat(l.watts, a)*l.hours, (l.indoor-a.balance)*l.hours
	miss := d.miss(l, a)
	noise := max(lessonNoise, d.wallError(l))
	if d.transformer.zone.findingWalls() {
		// The weather's error is not being corrected, comes again in each lesson, and is not the house's.
		const repeated = 3
		noise = max(noise, repeated*forecastError*l.hours*d.house.warming*d.house.loss)
	}
	d.evidence.fade(lessonKeep)
	d.evidence.add(heat, lift, l.aboveWalls*l.hours, l.rise, noise*max(1, miss*miss/(surprising*surprising)))
}

// learn gives each house its lesson. The weather is corrected first, from the
// models as they stood, or else each house would take the error for its own.
func (s *section) learn(now protocol.Instant) {
	middle := now.Minute() - lessonMinutes/2 - 1
	for _, z := range s.zones {
		var seen survey
		var inEvent wallSurvey
		a, walled := z.air(middle), slices.ContainsFunc(z.typical[:], func(h house) bool { return h.exchange > 0 })
		s.eachHeater(z, func(d *device) {
			if l, ok := d.pendingLesson(); ok && d.normalError < wellKnown && (!walled || !d.inStep(now)) {
				d.surveyInto(&seen, l, a, z.typical[d.plant.kind])
			} else if l, ok := d.sinceCheckpoint(); ok && !d.undisturbed(now) && l.hours < 0.25 {
				inEvent.add(d, l, a)
			}
		})
		z.correct(seen, inEvent.homes, middle)
		slower := z.walls.correct(inEvent)
		a = z.air(middle)
		wallHours := z.walls.hours()
		s.eachHeater(z, func(d *device) {
			d.walls.temperature += slower * d.walls.ifSlower
			if l, ok := d.pendingLesson(); ok {
				d.study(l, a)
			}
			if l, ok := d.sinceCheckpoint(); ok {
				d.followWalls(l, wallHours)
			}
			if d.At.Sub(d.lesson.at) >= 2*protocol.OneMinute {
				d.lesson = checkpoint{at: d.At, drawn: d.Drawn, indoor: d.indoor}
			}
		})
		s.fitHouses(z, now)
	}
	if now.Minute()%30 < lessonMinutes {
		s.prepared = false // time to refit the daily curves
	}
}

// fitHouses solves each house, and then takes their mean as the zone's typical house.
func (s *section) fitHouses(z *zone, now protocol.Instant) {
	var sums [grid.Battery]struct{ houses, warming, loss, heard, heat, lift float32 }
	var votes [grid.Battery]vote
	a := z.air(now.Minute())
	s.eachHeater(z, func(d *device) {
		var v vote
		d.house, d.normalError, d.capacityError, v = d.evidence.solve(z.typical[d.plant.kind])
		votes[d.plant.kind].add(v)
		d.foreseen = nil
		sum := &sums[d.plant.kind]
		if !d.evidence.empty() {
			sum.houses, sum.warming, sum.loss = sum.houses+1, sum.warming+d.house.warming, sum.loss+d.house.loss
		}
		if !d.silent(now) && d.undisturbed(now) {
			sum.heard++
			sum.heat += d.plant.heat(min(max(float32(d.Power), 0), d.plant.most()), a)
			sum.lift += celsius(d.indoor) - a.balance
		}
	})
	var houses, heavy float32
	for kind, sum := range sums {
		const guessWeight = 2 // houses
		guess := typicalHouse(grid.Kind(kind))
		if sum.houses == 0 && sum.lift > 5*sum.heard {
			// Before any lesson, the share of heaters running gives their mean duty.
			const usualLift = 30
			guess.loss = (sum.heat + guessWeight*guess.loss*usualLift) / (sum.lift + guessWeight*usualLift)
		}
		z.typical[kind] = house{
			warming:  (sum.warming + guessWeight*guess.warming) / (sum.houses + guessWeight),
			loss:     (sum.loss + guessWeight*guess.loss) / (sum.houses + guessWeight),
			exchange: votes[kind].exchange(),
		}
		if houses += sum.houses; z.typical[kind].exchange > 0 {
			heavy += sum.houses
		}
	}
	z.heavy = 2*heavy > houses
}
