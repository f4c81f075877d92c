package forecast

import (
	"math"

	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/protocol"
)

const (
	twinPhases = 5
	// A twin is believed for twinTrusted after its house is back in the deadband, and not at all after twinLife.
	twinTrusted, twinLife protocol.Minute = 12 * 60, 16 * 60
	// twinLag keeps a twin behind its device's reports. What is learned of the house meanwhile
	// then applies to the upset itself, and a new owner can run it from what was booked.
	twinLag protocol.Minute = 90
	// After longestChill a house has forgotten how it began, so no twin need be run for longer.
	longestChill protocol.Minute = 3 * 24 * 60
)

// twin is a house as it would be with no event, after an upset: a power cut, a restart or a
// new setpoint. Thermostats that were upset together then switch together for hours, and
// do not draw their normal mean. The house is run at several phases of its cycle, spread
// evenly, so that their mean has that echo without the luck of any one phase.
type twin struct {
	at        protocol.Minute   `wire:"1"` // how far it has been run
	settledAt protocol.Minute   `wire:"2"` // when a phase was last on its way back to the deadband
	darkUntil protocol.Minute   `wire:"3"` // the end of its last power cut
	setpoint  float32           `wire:"4"`
	phases    [twinPhases]phase `wire:"5,columns"`
	// keepsCall means that it keeps its call through a power cut, whatever its device is taken to do.
	keepsCall bool `wire:"2471,since6"`
}

// phase is one of the places in its cycle where a house might be.
type phase struct {
	indoor float32 `wire:"1"`
	walls  float32 `wire:"2"`
	on     bool    `wire:"3"`
	// wound is the share of its full heat that a modulating unit's loop has come to add to the usual.
	wound float32 `wire:"4,since6"`
}

// twinAt returns a copy of the heater's twin in minute m, or else one that begins then, at the given setpoint.
func (d *device) twinAt(m protocol.Minute, setpoint float32) twin {
	return d.copyAt(d.twin, m, setpoint)
}

func (d *device) copyAt(of *twin, m protocol.Minute, setpoint float32) twin {
	z := d.transformer.zone
	if of != nil {
		t := *of
		if t.catchUp(d, m); t.alive() {
			return t
		}
	}
	return d.newTwin(m, setpoint, z.air(m))
}

func (d *device) newTwin(m protocol.Minute, setpoint float32, a thermal.Air) twin {
	t := twin{at: m, settledAt: m, setpoint: setpoint}
	band, duty := d.transformer.zone.deadband(), min(max(d.plant.Duty(d.house, setpoint, a), 0.01), 1)
	// A cycle runs from 0 to 1, and the heater is on for the first part. One phase is the shadow's.
	height := min(max(d.shadow.offset/band+0.5, 0), 1)
	first := height * duty
	if !d.shadow.on {
		first = 1 - height*(1-duty)
	}
	for i := range t.phases {
		p, along := &t.phases[i], first+float32(i)/twinPhases
		if along >= 1 {
			along--
		}
		if p.on = along < duty; p.on {
			height = along / duty
		} else {
			height = (1 - along) / (1 - duty)
		}
		p.indoor, p.walls = setpoint+band*(height-0.5), setpoint
		if d.modulates() {
			p.indoor = setpoint
		}
		if duty == 1 && d.shadow.offset < 0 {
			p.indoor, p.walls = setpoint+d.shadow.offset, setpoint+d.shadow.offset // it cannot keep up
		}
	}
	return t
}

// powerCut takes the power away until a minute. A thermostat then
// rests its compressor, and is not calling for heat unless it keeps its call.
func (t *twin) powerCut(until protocol.Minute) { t.darkUntil, t.settledAt = until, until }

// retarget gives the thermostat a new setpoint.
func (t *twin) retarget(setpoint float32) { t.setpoint, t.settledAt = setpoint, max(t.settledAt, t.at) }

func (t *twin) alive() bool { return t.at != 0 && t.at < t.settledAt+twinLife }

// belief returns the weight of the twin's draw against the normal mean.
func (t *twin) belief() float32 {
	return min(max(float32(t.settledAt+twinLife-t.at)/float32(twinLife-twinTrusted), 0), 1)
}

// inPhase returns how much of the twin's echo is left, once errors in the house's model have had its cycles to add up in.
func (t *twin) inPhase(d *device, a thermal.Air, normal float32) float32 {
	if d.house.Heavy() {
		return 1 // its cycles are short, and differ enough from its neighbours' to fade by themselves
	}
	modelError := d.capacityError + d.normalError
	duty := min(normal/d.plant.Rated, 1)
	cyclesAnHour := duty * (1 - duty) * d.house.Warming * d.plant.Output(a) / d.transformer.zone.deadband()
	slip := 2 * math.Pi * modelError * cyclesAnHour * float32(max(t.at-t.settledAt, 0)) / 60
	return 1 / (1 + slip*slip/2)
}

// draw runs the twin until a minute, and returns the heater's likeliest mean draw meanwhile.
func (t *twin) draw(d *device, until protocol.Minute, a thermal.Air, normal float32) float32 {
	minutes := until - t.at
	if minutes <= 0 || !t.alive() {
		return normal
	}
	watts := t.run(d, until, a) * 60 / float32(minutes)
	if d.plant.Bend > 0 { // it is run as if on or off, and truly runs at part power
		watts /= d.plant.PartGain(watts / d.plant.Rated)
	}
	return normal + t.belief()*t.inPhase(d, a, normal)*(watts-normal)
}

// catchUp advances the twin through the weather of the minutes that it is behind.
func (t *twin) catchUp(d *device, until protocol.Minute) {
	if t.alive() && t.darkUntil > t.at {
		t.at = max(t.at, min(until, t.darkUntil)-longestChill)
	}
	if t.alive() && until-t.at > 2*longestChill {
		t.at = until - 2*longestChill
	}
	for t.at < until && t.alive() {
		next := min(until, t.at+2*BlockMinutes)
		t.run(d, next, d.transformer.zone.air((t.at+next)/2))
	}
}

// run advances the twin, and returns the mean watt-hours that its phases drew.
func (t *twin) run(d *device, until protocol.Minute, a thermal.Air) (energy float32) {
	// Within a step, the walls are taken to stand still.
	z, longest, wallRate := d.transformer.zone, protocol.Minute(60), float32(0)
	if d.house.Exchange > 0 {
		longest, wallRate = min(max(protocol.Minute(20/d.house.Exchange), 1), longest), 1/z.walls.likelyHours()
	}
	if d.modulates() {
		longest = min(longest, BlockMinutes)
	}
	restUntil := t.darkUntil + max(protocol.Minute(d.rest+0.5), 0)
	for t.at < until && t.alive() {
		r, next := room{device: d, air: a, setpoint: t.setpoint, band: z.deadband(), wallRate: wallRate, keepsCall: t.keepsCall || d.call.keeps}, min(until, t.at+longest)
		if t.at < t.darkUntil {
			r.resting, next = true, min(next, t.darkUntil)
			r.air.Balance = z.outdoor(t.at) // the appliances are off too
		} else if t.at < restUntil {
			r.resting, next = true, min(next, restUntil)
		}
		for i := range t.phases {
			drawn, returning := r.step(&t.phases[i], float32(next-t.at)/60)
			if energy += drawn / twinPhases; returning {
				t.settledAt = max(t.settledAt, next)
			}
		}
		t.at = next
	}
	return energy
}

// room is what the phases of a twin share.
type room struct {
	*device
	air            thermal.Air
	setpoint, band float32
	wallRate       float32 // the share of their gap to the air that the walls close in an hour
	resting        bool
	keepsCall      bool
}

// step lets some hours pass. It returns the watt-hours drawn, and whether the house is on its way back to the deadband.
func (r *room) step(p *phase, hours float32) (energy float32, returning bool) {
	bottom, top := r.setpoint-r.band/2, r.setpoint+r.band/2
	if r.modulates() && !r.resting {
		if energy, within := r.steer(p, hours); within {
			return energy, p.indoor < bottom || p.indoor > top
		}
	}
	// The air slows as it moves, by this much for each degree. Each span is run at the speed of its middle.
	drag := r.house.Exchange + r.house.Warming*r.house.Loss
	const mostSwitches = 16 // bounds the work for a model that is absurd
	var speed float32
	for switches := 0; hours > 0 && switches < mostSwitches; switches++ {
		p.on = (!r.resting || r.keepsCall) && (p.indoor <= bottom || p.on && p.indoor < top)
		watts, target := r.stage(p, bottom, top)
		if r.resting {
			watts = 0
		}
		speed = r.speed(p, watts)
		span, from, way := hours, p.indoor, target-p.indoor
		if needed := way / (speed - drag*way/2); !r.resting && way*speed > 0 && needed > 0 && needed < hours {
			span, p.indoor = needed, target
		} else {
			p.indoor += speed * span / (1 + drag*span/2)
		}
		p.walls += ((from+p.indoor)/2 - p.walls) * min(span*r.wallRate, 1)
		energy, hours = energy+watts*span, hours-span
	}
	const slowest = 0.05 // degrees an hour; a heater that gains less cannot keep up
	return energy, p.indoor < bottom && speed > slowest || p.indoor > top && speed < -slowest
}

// steer is step for a unit that modulates, which eases off long before its room is warm. It reports false if that is off or flat out.
func (r *room) steer(p *phase, hours float32) (energy float32, within bool) {
	h, duty := r.house, r.plant.Duty(r.house, r.setpoint, r.air)
	share, full := duty+p.wound+thermal.LoopGain*(r.setpoint-p.indoor), h.Warming*r.plant.Output(r.air)
	if p.on = share > 0; share <= 0 || share >= 1 {
		return 0, false
	}
	rise := hours * (r.speed(p, 0) + share*full) / (1 + hours*(h.Exchange+h.Warming*h.Loss+thermal.LoopGain*full))
	p.walls += (p.indoor + rise/2 - p.walls) * min(hours*r.wallRate, 1)
	p.indoor += rise
	p.wound += thermal.LoopGain * (r.setpoint - p.indoor) * hours / thermal.LoopHours
	return min(max(share-thermal.LoopGain*rise, 0), 1) * r.plant.Rated * hours, true
}

// stage returns what the heater draws, and the temperature at which that will change.
func (r *room) stage(p *phase, bottom, top float32) (watts, target float32) {
	plant, stripsAt := r.plant, r.setpoint-thermal.StripsSag
	switch {
	case !p.on:
		return 0, bottom
	case plant.Strips == 0:
		return plant.Rated, top
	case p.indoor < stripsAt:
		return plant.Most(), stripsAt
	}
	short := -r.speed(p, plant.Rated) / r.house.Warming * plant.Rated
	switch {
	case short <= 0:
		return plant.Rated, top
	case p.indoor > stripsAt:
		return plant.Rated, stripsAt
	}
	return plant.Rated + min(short, plant.Strips), top // strips hold it there
}

// speed returns the degrees an hour by which a phase warms.
func (r *room) speed(p *phase, watts float32) float32 {
	h := r.house
	return h.Warming*(r.plant.Heat(watts, r.air)-h.Loss*(p.indoor-r.air.Balance)) - h.Exchange*(p.indoor-p.walls)
}

// silenceUnbooked reports whether settlement may yet ask what the heater would have drawn, with power, in a silence that has just ended.
// A twin runs only forwards, so until then it stays where the silence began.
func (d *device) silenceUnbooked(now protocol.Minute) bool {
	const bookedWithin = 7 // minutes
	return now < d.quietUntil+bookedWithin && d.quietUntil > max(d.quietFrom, d.restedBy(d.twin.darkUntil))+unheardMinutes
}

// followTwin keeps the heater's twin a little behind its reports, until it has no more to tell.
func (d *device) followTwin() {
	if d.twin == nil || d.sweptAt == 0 || d.Clockless || d.silenceUnbooked(d.sweptAt.Minute()) {
		return
	}
	if d.twin.catchUp(d, d.sweptAt.Minute()-twinLag); !d.twin.alive() {
		d.twin = nil
	}
}
