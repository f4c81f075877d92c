package forecast

import (
	"cmp"
	"math"

	"northmere.example/rebound/internal/decide/forecast/thermal"
)

// A thermostat's short cycles only stir the air, but a long cut draws on the
// walls too, so a heavy house holds several times the heat that its cycles suggest.
//
// The cycles do show how fast the air exchanges heat with the walls, since each
// run begins steeply and then flattens. How long the walls last shows only in a
// cut, so a zone starts from a short guess and learns it from its first event.
const (
	// guessedWallHours is the time in which walls close most of their gap to the air.
	guessedWallHours = 2
	// wallDoubt is the variance of its logarithm, and wallDrift what each lesson adds.
	wallDoubt, wallDrift = 0.5, 0.01
)

// walls is the heavy part of a house, whose temperature no sensor reports.
type walls struct {
	temperature float32 `wire:"1"` // zero until the first lesson
	// ifSlower is how much warmer they would be for each unit more in the logarithm of their time.
	ifSlower float32 `wire:"2"`
}

// wallTemperature starts from the setpoint, unless the room is too far from that to be resting there.
func (d *device) wallTemperature() float32 {
	if apart := celsius(d.indoor - d.setpoint); d.walls.temperature == 0 && max(apart, -apart) > widestOffset {
		return celsius(d.indoor)
	}
	return cmp.Or(d.walls.temperature, celsius(d.setpoint))
}

// followWalls takes the walls through a lesson.
func (d *device) followWalls(l lesson, wallHours float32) {
	share := 1 - exp(-l.hours/wallHours)
	d.walls.temperature = d.wallTemperature() + share*l.aboveWalls
	d.walls.ifSlower -= share * (d.walls.ifSlower + l.aboveWalls)
}

// wallError is how far a lesson's rise may be out for not knowing the walls' temperature.
// The same error comes again for an hour or two, so it is several times that of one lesson.
func (d *device) wallError(l lesson) float32 {
	const repeated = 4
	return repeated * l.hours * d.house.Exchange * max(d.walls.ifSlower, -d.walls.ifSlower)
}

// wallFit is what a zone knows of how long its walls last.
type wallFit struct {
	slower   float32 `wire:"1"` // the logarithm of the time over the guess, and its variance
	variance float32 `wire:"2"`
}

func (f wallFit) hours() float32 { return guessedWallHours * exp(f.slower) }

// likelyHours is for the baseline, which must not lean either way as the guess does for comfort's sake.
func (f wallFit) likelyHours() float32 {
	const lean = 2 // how short the guess is
	return f.hours() * (1 + (lean-1)*f.variance/wallDoubt)
}

// wallSurvey regresses, over the homes in an event, how much more each warmed than its model on what slower walls would add.
type wallSurvey struct{ homes, effectEffect, effectMiss, missMiss float32 }

func (s *wallSurvey) add(d *device, l lesson, a thermal.Air) {
	effect, miss := l.hours*d.house.Exchange*d.walls.ifSlower, min(max(d.miss(l, a), -d.surprise()), d.surprise())
	s.homes++
	s.effectEffect += effect * effect
	s.effectMiss += effect * miss
	s.missMiss += miss * miss
}

// correct takes in a survey, by a Kalman filter, and returns the change.
func (f *wallFit) correct(s wallSurvey) float32 {
	f.variance = min(f.variance+wallDrift, wallDoubt)
	if s.homes < fewestHomes {
		return 0
	}
	// Misses are mostly the models' own, and come again in every lesson of the cut.
	const repeated, mostSlower = 200, 2
	noise := repeated * (s.missMiss/s.homes + lessonNoise*lessonNoise)
	f.variance = 1 / (1/f.variance + s.effectEffect/noise)
	before := f.slower
	f.slower = min(max(f.slower+f.variance*s.effectMiss/noise, -mostSlower), mostSlower)
	return f.slower - before
}

// deepHouse is the house without walls that a long cut would cool as far.
func (d *device) deepHouse() thermal.House { return d.build().deep() }

func exp(x float32) float32 { return float32(math.Exp(float64(x))) }

func sqrt(x float32) float32 { return float32(math.Sqrt(float64(x))) }
