package forecast

import (
	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/protocol"
)

// A heater's watts may be an old mean, another unit's, or missing. Its room is a second witness of whether it runs.

// trend is how a room's reading has lately moved.
type trend struct {
	last protocol.CentiC
	// rise is the degrees since the last sweep that heard from it, and hours the time since then.
	rise, hours float32
	slope       mean // degrees an hour
}

// usualHouse goes by a house's past and its neighbours, since its own model soon learns whatever its watts say.
func (d *device) usualHouse() thermal.House {
	usual := d.transformer.zone.typical[d.class()]
	if d.upkeep.hours > hoursPerDay && d.upkeep.lift > 0 && d.upkeep.heat > 0 {
		usual.Loss = d.upkeep.heat / d.upkeep.lift
	}
	return usual
}

// paces returns the degrees an hour by which such a house cools with no heat, and that its heater adds to that.
func (d *device) paces() (cooling, heating float32) {
	z, usual := d.transformer.zone, d.usualHouse()
	warming := usual.Warming / usual.Heft(z.walls.hours())
	return warming * usual.Loss * max(celsius(d.indoor)-z.now.Balance, 0), warming * d.plant.Output(z.now)
}

// slowToShow returns the minutes that its sensor needs to show a change of a degree an hour.
func (d *device) slowToShow() float32 { return min(max(90*d.step(), 3), 60) }

// watchTrend takes a new report.
func (d *device) watchTrend() {
	t, during := &d.trend, d.At.Sub(d.sweptAt)
	if t.last == 0 || during > SilentAfter || d.thermometer.Blind() {
		*t = trend{last: d.indoor}
		return
	}
	t.last, t.rise, t.hours = d.indoor, celsius(d.indoor-t.last), hours(during)
	t.slope.add(60*t.rise, d.slowToShow())
}

// showsTrend reports whether the room has had time to show what its heater has done for some minutes.
func (d *device) showsTrend(minutes protocol.Minute) bool {
	return d.thermometer.Step != 0 && d.trend.slope.count >= d.slowToShow() && float32(minutes) >= 2*d.slowToShow()
}

// heatShown returns the share of its heater's power that would move the room as it has lately moved.
func (d *device) heatShown() float32 {
	cooling, heating := d.paces()
	return min(max((d.trend.slope.value+cooling)/heating, 0), 1)
}

// seenWarming reports whether the room warms at a good part of its heater's pace.
func (d *device) seenWarming() bool {
	if d.trend.slope.value <= 0 {
		return false
	}
	cooling, heating := d.paces()
	return d.trend.slope.value > max(heating-cooling, heating/4)/3
}

// seenCooling reports whether it cools at a good part of the pace of one with no heat.
func (d *device) seenCooling() bool {
	cooling, _ := d.paces()
	return d.trend.slope.value < -cooling/2
}

// belies reports whether a room has moved against its heater's watts, before it is known that those are its own and prompt.
// A house that is new would take such a lesson for its nature, and its neighbours would borrow that.
func (d *device) belies(l lesson) bool {
	if d.upkeep.hours > blindHours && !d.hasSibling() || !d.seesFinely() || d.chilled() {
		return false
	}
	return l.watts > modulatingRange*d.plant.Rated && l.rise < -d.step() || d.off(l.watts) && l.rise > d.step() && d.seenWarming()
}

// alibi is what a room has done in the last minutes in which its heater's watts were above its cap.
type alibi struct{ fall, hours float32 }

// hasAlibi adds such a minute, and reports whether the room has been going without that heat.
func (d *device) hasAlibi() bool {
	a := &d.conduct.alibi
	keep := 1 - 1/(10*d.slowToShow())
	a.fall, a.hours = keep*a.fall-d.trend.rise, keep*a.hours+d.trend.hours
	cooling, _ := d.paces()
	return 60*a.hours > defiantMinutes-2 && a.fall-d.step() > cooling*a.hours/4
}
