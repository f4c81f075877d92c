package forecast

import (
	"cmp"

	"northmere.example/rebound/protocol"
)

// usualTankBand is the share of its capacity that a tank is taken to lose before it heats, until it has shown otherwise.
const usualTankBand = 0.08

// tank is a water heater. Its reports show the hot water that is used: what it drew, less what it gained. A shadow of it
// loses the same water under the same thermostat, and no plan. What the shadow draws is the baseline.
type tank struct {
	// lack is what the shadow lacks of being full, in watt-hours, and stored what the tank held at the last sweep.
	lack   float32            `wire:"1"`
	on     bool               `wire:"2"`
	stored protocol.WattHours `wire:"3"`
	// band is the most that it has lately lacked without heating, and top what it holds when full.
	band float32 `wire:"4"`
	top  float32 `wire:"5"`
	// element is the most that it has been seen to draw.
	element protocol.Watts `wire:"6"`
	// In its last silence, it used so many times its usual water.
	quietUse float32 `wire:"-"`
}

func (t *tank) read(d *device, r *protocol.Report) {
	d.stored, d.reserve = min(max(r.Stored, 0), 2*d.capacity), min(max(r.Reserve, 0), d.capacity)
}

func (t *tank) follow(d *device, now protocol.Instant, drawn float32, known bool) (noEvent, demand float32) {
	// A resident may change its settings, so its band fades over about a week, and its top follows where it stops.
	const keep = 1 - 1.0/(7*24*60)
	during, used, first := d.At.Sub(d.sweptAt), drawn-float32(d.stored-t.stored), t.top == 0
	t.stored, t.element = d.stored, max(t.element, d.lastPower())
	if t.top = max(t.top, float32(d.stored)); first {
		t.top = max(t.top, float32(d.capacity)*(1-usualTankBand))
	}
	switch {
	case d.undisturbed(now) || first:
		if t.on && d.Power == 0 && d.Mode == protocol.ModeNormal && during <= SilentAfter {
			t.top += (float32(d.stored) - t.top) / 4
		}
		if t.lack, t.on = t.top-float32(d.stored), d.Power > 0; !t.on && d.Mode == protocol.ModeNormal {
			t.band = max(t.band*keep, min(t.lack, t.top/4))
		}
		noEvent = d.recentPower()
	case !known || during > SilentAfter:
		// The shadow would have made up whatever was used meanwhile, but for the time without power.
		usual := t.usualUse(d, d.At.Minute()-protocol.Minute(min(during, 12*protocol.Hour)/protocol.OneMinute), d.At.Minute())
		if t.quietUse = 1; known && usual > 0 {
			t.quietUse = max(used, 0) / usual
		}
		if d.PowerBackAt > d.sweptAt.Minute() && known {
			dark := t.quietUse*t.usualUse(d, d.PowerCutAt, d.PowerBackAt) - t.power(d)*float32(d.At.Minute()-d.PowerBackAt)/60
			t.lack = min(t.lack+max(dark, 0), t.top)
		}
		noEvent = t.noEvent(d, now.Minute()-1)
	default:
		t.lack += used
		if t.on = t.on || t.lack >= max(t.band, usualTankBand*t.top/2); t.on {
			heat := min(max(t.lack, 0), t.power(d)*hours(during))
			t.lack -= heat
			noEvent, t.on = heat/hours(during), t.lack > 0
		}
	}
	return noEvent, noEvent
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
	for block := range a.draw {
		a.draw[block] = min(protocol.Watts(d.appliance.routine.smooth(d.hourOfBlock(a.start, block))), a.Most)
	}
	// A tank that is left alone is soon as full as its thermostat keeps it, whatever it holds just now.
	top := cmp.Or(t.top, float32(d.capacity))
	rests := protocol.WattHours(top - min(t.lack, top/2)/2 - usualTankBand*top/4)
	if a.Behind > 0 {
		rests = protocol.WattHours(top - t.lack)
	}
	a.Least, a.Stored, a.Reserve, a.Room = a.Most, rests-a.Behind, d.reserve, protocol.WattHours(max(t.band, usualTankBand*top/2)/2)
	a.Disobeys = a.Disobeys || d.heard != 0 && t.top <= float32(d.reserve)
}
