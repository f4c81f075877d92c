package forecast

import (
	"cmp"

	"northmere.example/rebound/protocol"
)

// usualTankBand is the share of its capacity that a tank is taken to lose before it heats, until it has shown otherwise.
const usualTankBand = 0.08

// learningBand is about one cycle of a thermostat. It goes by time, since the first tanks to call are no fair sample.
const learningBand = 2 * protocol.Hour

// longestTankStep is the longest silence that a shadow is run through in one step. A shower takes about as long to make up.
const longestTankStep = 30 * protocol.OneMinute

// tank is a water heater. Its reports show the hot water that is used: what it drew, less what it gained. A shadow of it
// loses the same water under the same thermostat, and no plan. What the shadow draws is the baseline.
type tank struct {
	// lack is what the shadow lacks of being full, in watt-hours, and stored what the tank held at the last sweep.
	lack   float32            `wire:"1"`
	on     bool               `wire:"2"`
	stored protocol.WattHours `wire:"3"`
	// top is what it holds when full, and callsAt the lack at which the shadow next heats.
	top     float32 `wire:"5"`
	callsAt float32 `wire:"4"`
	// holds is the lack that the shadow keeps to, until its band is known.
	holds float32 `wire:"8700,since8"`
	// unwatched is how much longer it must be left alone, before its band counts as known.
	unwatched protocol.Millis `wire:"8701,since8"`
	// element is the most that it has been seen to draw.
	element protocol.Watts `wire:"6"`
	// In its last silence, it used so many times its usual water.
	quietUse float32 `wire:"-"`
}

func (t *tank) read(d *device, r *protocol.Report) {
	d.stored, d.reserve = min(max(r.Stored, 0), 2*d.capacity), min(max(r.Reserve, 0), d.capacity)
}

func (t *tank) follow(d *device, now protocol.Instant, s stretch) (noEvent, demand float32) {
	during, used, first := s.until.Sub(s.from), s.drawn-float32(d.stored-t.stored), t.top == 0
	t.stored, t.element = d.stored, max(t.element, d.lastPower())
	if t.top = max(t.top, float32(d.stored)); first {
		// Its nameplate is believed, unless it rests far below that.
		if t.top = max(t.top, float32(d.capacity)); d.Power == 0 && d.Mode == protocol.ModeNormal {
			t.top = min(t.top, float32(d.stored)/(1-usualTankBand))
		}
		t.top, t.unwatched = max(t.top, 1), learningBand
	}
	if !s.inTouch() {
		if t.quietUse = 1; s.known && during < 24*protocol.Hour {
			t.quietUse = t.timesUsual(d, s, used)
		}
	}
	switch {
	case d.undisturbed(now) || first:
		t.copy(d, s.drawn, d.Mode == protocol.ModeNormal && s.inTouch())
		if noEvent = d.recentPower(); s.inTouch() {
			t.unwatched = max(t.unwatched-during, 0)
		}
	case !s.inTouch() && (!s.known || during > longestTankStep || d.PowerBackAt > s.from.Minute()):
		// The shadow would have made up whatever was used meanwhile, as far as its element could, but for the time without power.
		if beyond := used - t.power(d)*hours(during); s.known && beyond > 0 {
			t.lack = min(t.lack+beyond, t.top)
		}
		if d.PowerBackAt > s.from.Minute() {
			dark := t.quietUse*t.usualUse(d, d.PowerCutAt, d.PowerBackAt) - t.power(d)*float32(d.At.Minute()-d.PowerBackAt)/60
			t.lack = min(t.lack+max(dark, 0), t.top)
		}
		noEvent = t.noEvent(d, now.Minute()-1)
	default:
		t.lack += used
		if t.unwatched > 0 {
			// A wrong guess at its band would have many shadows call at once. Tanks together draw what is used, so this one makes that up as it goes.
			heat := min(max(t.lack-t.holds, 0), t.power(d)*hours(during))
			t.lack, noEvent = t.lack-heat, heat/hours(during)
		} else if t.on = t.on || t.lack >= t.callsAt; t.on {
			heat := min(max(t.lack, 0), t.power(d)*hours(during))
			t.lack -= heat
			noEvent, t.on, t.callsAt = heat/hours(during), t.lack > 0, t.band(d, t.top)
		}
		if !s.inTouch() {
			t.quietUse = t.timesUsual(d, s, noEvent*hours(during))
		}
	}
	return noEvent, noEvent
}

// timesUsual compares some watt-hours with what it usually needs in a stretch.
func (t *tank) timesUsual(d *device, s stretch, energy float32) float32 {
	from, until := s.from.Minute(), s.until.Minute()
	return max(energy, 1) / hours(s.until.Sub(s.from)) * float32(until-from) / 60 / max(t.usualUse(d, from, until), 1)
}

// copy makes the shadow the same as a tank that is left alone. If it was heard a minute ago too, that shows where its thermostat switches.
func (t *tank) copy(d *device, drawn float32, inTouch bool) {
	lack := t.top - float32(d.stored)
	switch on := d.Power > 0; {
	case !inTouch || on == t.on:
	case on:
		d.appliance.routine.seen.addVisit(min(max(t.lack, (t.lack+lack+drawn)/2), t.top/2))
	default:
		t.top -= lack / 4 // its resident may have turned it down
	}
	t.lack, t.on = t.top-float32(d.stored), d.Power > 0
	if t.holds = t.lack; t.on { // beyond its band, it is making up for a shower
		t.holds = min(t.lack, t.band(d, t.top))
	}
	// One that rests where it was expected to call will do so soon, but not in step with all the others like it.
	const lots, soon = 16, 0.2
	if t.callsAt = t.band(d, t.top); t.lack > t.callsAt {
		t.callsAt = t.lack + soon*t.callsAt*float32(1+d.stored%lots)/lots
	}
}

// band returns what it lacks when its thermostat calls.
func (t *tank) band(d *device, top float32) float32 {
	return cmp.Or(d.appliance.routine.size, usualTankBand*top)
}

// power returns the cap under which it heats.
func (t *tank) power(d *device) float32 {
	const grain = 100
	return max(d.plant.Rated, float32((t.element+grain-1)/grain*grain))
}

// usualUse returns the watt-hours that it usually needs in some minutes.
func (t *tank) usualUse(d *device, from, until protocol.Minute) (sum float32) {
	for m := max(from, until-protocol.Horizon); m < until; m++ {
		sum += d.appliance.routine.smooth(d.wall(m)) / 60
	}
	return sum
}

func (t *tank) noEvent(d *device, m protocol.Minute) float32 {
	usual := d.appliance.routine.smooth(d.wall(m))
	if m >= d.quietFrom && m < d.quietUntil && t.quietUse > 0 {
		return min(usual*t.quietUse, t.power(d))
	}
	return usual
}

func (t *tank) usualDraw(d *device, hour int) float32 { return d.appliance.routine.usual[hour] }

func (t *tank) behind(d *device) float32 { return t.top - t.lack - float32(t.stored) }

func (t *tank) teach(d *device, p *past, power series) {
	taught := &d.appliance.routine.taught
	*taught = days{}
	for hour := range p.ordinaryHours(power) {
		taught.hours[d.wall(p.minute(hour)).hour()].add(power.value[hour], unlimited)
	}
}

func (t *tank) describe(d *device, a *Appliance, _ protocol.Minute) {
	a.Most = protocol.Watts(t.power(d))
	for block, at := range d.blockTimes(a.start) {
		a.draw[block] = min(protocol.Watts(d.appliance.routine.smooth(at)), a.Most)
	}
	// A tank that is left alone is soon as full as its thermostat keeps it, whatever it holds just now.
	top := cmp.Or(t.top, float32(d.capacity))
	rests := protocol.WattHours(top - min(t.lack, top/2)/2 - usualTankBand*top/4)
	if a.Behind > 0 {
		rests = protocol.WattHours(top - t.lack)
	}
	a.Least, a.Stored, a.Reserve, a.Room = a.Most, rests-a.Behind, d.reserve, protocol.WattHours(t.band(d, top)/2)
	a.Disobeys = a.Disobeys || d.heard != 0 && t.top <= float32(d.reserve)
}
