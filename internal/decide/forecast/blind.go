package forecast

import (
	"math"

	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/protocol"
)

// blindHours is about the longest cycle of a thermostat.
const blindHours = 4

// takeBlindLesson learns a house's loss with no temperatures, or no watts of its own. Left alone, its thermostat keeps it about its setpoint, so over some hours the heat tells.
func (d *device) takeBlindLesson(a thermal.Air) {
	during, energy := d.At.Sub(d.lesson.at), d.Drawn-d.lesson.drawn
	if during < 2*protocol.OneMinute {
		return
	}
	ordinary := d.undisturbed(d.lesson.at) && d.twin == nil && !d.conduct.leftAlone() && !d.energy.Unmeasured() && d.normal < d.plant.Rated
	byTotals := (d.thermometer.Blind() || d.inferred()) && d.standIn.why != intake.DeviceNoMeter
	if !byTotals || !ordinary || during > 30*protocol.OneMinute || !intake.PossibleEnergy(energy, protocol.Watts(d.most()), during) {
		d.blind = upkeep{}
		return
	}
	b, hours := &d.blind, hours(during)
	if !d.thermometer.Blind() {
		b.rise += celsius(d.indoor - d.lesson.indoor)
	}
	if b.add(hours, hours*d.plant.Heat(float32(energy)/hours, a), hours*(celsius(d.setpoint)-a.Balance)); b.hours < blindHours {
		return
	}
	keep := math.Pow(lessonKeep, float64(60*b.hours)/float64(lessonMinutes))
	d.upkeep.fade(float32(keep))
	d.upkeep.rise += b.rise
	if d.upkeep.add(b.hours, b.heat, b.lift); !d.upkeep.used {
		d.evidence.Fade(keep)
		d.evidence.Add(b.heat, b.lift, 0, 0, d.transformer.zone.deadband()/2+weekError*d.house.Warming*b.heat)
	}
	*b = upkeep{}
}
