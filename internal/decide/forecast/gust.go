package forecast

import (
	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/protocol"
)

// Any slow change in how held houses with walls cool may be their walls'. But a wind gets up within minutes, and in every house at
// once. Only houses whose draw has stayed the same are asked, since a heater that starts, stops or locks out also surprises its model.

// steadyRun is what a house has shown in its last lessons at one draw, while a plan disturbs it.
type steadyRun struct {
	watts   float32
	missed  [2]float32 // degrees of free heat that it lacked beyond its model, newest first
	lessons uint8
	until   protocol.Instant
}

// warmWalls takes a new estimate of the walls' temperature, which must not pass for a change in the weather.
func (d *device) warmWalls(degrees float32) {
	d.walls.temperature += degrees
	for i := range d.steady.missed {
		d.steady.missed[i] += degrees * d.house.Exchange / (d.house.Warming * d.house.Loss)
	}
}

// gustSurvey compares houses with how they were two lessons ago, since a wind may rise in the middle of one.
type gustSurvey struct {
	jump           mean
	colder, warmer float32 // houses
	// further is the part of jump that came since the last lesson.
	further mean
}

func (s *gustSurvey) add(d *device, l lesson, a thermal.Air) {
	const same, mostJump, plain = 0.1, 12, 1 // of its rating; degrees; degrees
	run, z := &d.steady, d.transformer.zone
	// The zone's own corrections are left out, so that they do not pass for a change.
	missed := -d.miss(l, a)/(l.hours*d.house.Warming*d.house.Loss) + z.draught + z.colder
	if max(l.watts-run.watts, run.watts-l.watts) > same*d.plant.Rated || run.until != d.lesson.at {
		*run = steadyRun{watts: l.watts}
	}
	if run.lessons == uint8(len(run.missed)) {
		jump := missed - run.missed[1]
		s.jump.add(min(max(jump, -mostJump), mostJump), unlimited)
		s.further.add(min(max(missed-run.missed[0], -mostJump), mostJump), unlimited)
		if jump > plain {
			s.colder++
		} else if jump < -plain {
			s.warmer++
		}
	}
	run.missed, run.lessons, run.until = [2]float32{missed, run.missed[0]}, min(run.lessons+1, uint8(len(run.missed))), d.At
}

// seeGust reports whether a survey shows a sudden change in the weather, and takes it for a draught.
func (z *zone) seeGust(s gustSurvey, now protocol.Minute) bool {
	const least, agreeing = 2.5, 0.8 // degrees; the share of houses
	felt, before := z.draught+z.colder, z.feltBefore[1]
	z.feltBefore = [2]float32{felt, z.feltBefore[0]}
	switch since := now - z.gustAt; {
	case s.jump.count < fewestHeld:
		return false
	case since < 2*lessonMinutes: // the lesson that showed it may have had only a part
		z.blow(s.further.value)
	case since < 3*lessonMinutes: // jump still has that part
		return false
	case max(s.jump.value, -s.jump.value) >= least && max(s.colder, s.warmer) >= agreeing*s.jump.count:
		z.gustAt = now
		z.blow(s.jump.value - (felt - before)) // a part may have been followed already
	default:
		return false
	}
	return true
}
