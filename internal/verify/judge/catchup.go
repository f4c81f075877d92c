package judge

import (
	"math"

	"northmere.example/rebound/protocol"
)

// Figures is what a booking rested on, as the dispatcher committed it. Histories of earlier releases have none.
type Figures struct {
	Minute protocol.Minute `json:"minute"`
	Limit  protocol.Watts  `json:"limit"`
	// Other is the forecast of other load, for each quarter of an hour from OtherFrom.
	OtherFrom protocol.Minute  `json:"other_from"`
	Other     []protocol.Watts `json:"other"`
	Devices   []DeviceFigures  `json:"devices"`
}

// DeviceFigures is one device's nameplate, forecast and plans, as of a booking.
type DeviceFigures struct {
	Device  string             `json:"device"`
	Rated   protocol.Watts     `json:"rated"`
	Strips  protocol.Watts     `json:"strips,omitempty"`
	Battery bool               `json:"battery,omitempty"`
	Usable  protocol.WattHours `json:"usable,omitempty"`
	Normal  protocol.Watts     `json:"normal,omitempty"`
	// Owed is the dispatcher's own idea of its debt. The judge uses it only to tell what had been booked already.
	Owed protocol.WattHours `json:"owed,omitempty"`
	// It may have held any plan from Held through Issued. Booked says that the booking made the last.
	Held   protocol.Version `json:"held,omitempty"`
	Issued protocol.Version `json:"issued,omitempty"`
	Booked bool             `json:"booked,omitempty"`
	// Running is what it draws flat out, if that is more than Rated.
	Running protocol.Watts `json:"running,omitempty"`
	// Kind is empty for a heater or a battery.
	Kind string `json:"kind,omitempty"`
}

// house is the judge's own reading of how a device falls behind and catches up, in watts and
// watt-minutes. It follows docs/ledger.md one minute at a time.
type house struct {
	rated, strips, normal float64
	// loses is what a minute with no heat costs, and gains what a minute flat out makes up.
	loses, gains, deepest float64
	// swing is what it owes as it is first held, wherever its thermostat had got to.
	swing float64
	// cold is the debt above which its strips may run.
	cold float64
	// wasCold means that its debt has come near that.
	wasCold bool
}

func houseOf(f *DeviceFigures) house {
	rated := max(f.Rated, f.Running)
	h := house{rated: float64(rated), strips: float64(max(0, f.Rated+f.Strips-rated)), normal: float64(f.Normal)}
	if !f.Battery && f.Kind == "" {
		h.normal = float64(max(f.Normal, f.Rated/4))
	}
	h.loses = h.normal * 7 / 8
	h.gains = max(h.rated-h.loses, h.rated/8)
	switch h.deepest = 360 * h.gains; {
	case f.Battery || f.Kind == "water_heater":
		h.deepest = min(h.deepest, max(15*h.gains, float64(f.Usable)*60*9/8))
	case f.Kind == "car_charger": // it may come with a whole day's need
		h.deepest = max(15*h.gains, min(h.deepest, 720*h.normal))
		h.swing = h.deepest
	default:
		h.swing = 45 * h.gains
	}
	h.cold = min(180*h.normal, h.deepest-15*(h.gains+h.strips/3))
	return h
}

// nearsStrips reports whether the dispatcher may reckon that strips run at a debt.
func (h *house) nearsStrips(owed float64) bool {
	return h.strips > 0 && owed > h.cold-grace*(h.gains+h.strips)
}

// stay follows a house through a plan.
type stay struct {
	*house
	caps, discharge cursor
	owed            float64
	begins          protocol.Minute // when its first cap does
}

func (h *house) under(plan *protocol.Plan, owed float64) stay {
	s := stay{house: h, owed: owed, caps: cursor{next: math.MinInt32}, discharge: cursor{next: math.MinInt32}}
	if plan.Hold.Any() {
		return s // its caps bind nothing
	}
	if s.caps.rest, s.discharge.rest = plan.Caps, plan.Discharge; len(plan.Caps) > 0 {
		s.begins = plan.Caps[0].From
	}
	return s
}

// cursor reads a schedule at minutes that never go back. Judging a large run is mostly this.
type cursor struct {
	rest protocol.Schedule // from the step in force on
	// value holds until next.
	value protocol.Watts
	next  protocol.Minute
}

func (c *cursor) at(m protocol.Minute) protocol.Watts {
	if m >= c.next {
		c.seek(m)
	}
	return c.value
}

func (c *cursor) seek(m protocol.Minute) {
	for len(c.rest) > 1 && c.rest[1].From <= m {
		c.rest = c.rest[1:]
	}
	c.value, c.next = protocol.Free, math.MaxInt32
	later := c.rest
	if len(later) > 0 && later[0].From <= m {
		c.value, later = later[0].Watts, later[1:]
	}
	if len(later) > 0 {
		c.next = later[0].From
	}
}

// live lets minute m pass, and returns its cap, and what the device draws in it to catch up.
func (s *stay) live(m protocol.Minute) (limit protocol.Watts, catchingUp float64) {
	limit = s.caps.at(m)
	supplied := s.discharge.at(m)
	if supplied > 0 {
		s.owed += min(float64(supplied), s.rated) * 9 / 8
	}
	switch {
	case limit != protocol.Free:
		granted := float64(limit)
		if granted > s.rated { // min is slower, for the sake of NaN
			granted = s.rated
		}
		if s.owed += s.loses - granted; s.caps.at(m+1) == protocol.Free {
			s.owed = max(s.owed, 15*s.gains)
		}
	case supplied > 0 || s.owed <= 0:
	case s.strips > 0 && s.owed > s.cold:
		s.owed, catchingUp = s.owed-s.gains-s.strips/3, s.rated+s.strips
	default:
		s.owed, catchingUp = s.owed-s.gains, s.rated
	}
	if s.owed < 0 {
		s.owed = 0
	} else if s.owed > s.deepest {
		s.owed = s.deepest
	}
	return limit, catchingUp
}

// mayBeHeldAfter adds a thermostat's swing to the debt, if minute m is the last before its first cap.
func (s *stay) mayBeHeldAfter(m protocol.Minute) {
	if m+1 == s.begins {
		s.owed = max(s.owed, s.swing)
	}
}

// debt is what a device has had to go without, under the plans that it really stored.
type debt struct {
	house
	owed float64
	at   protocol.Minute
}

func (d *debt) advance(plan *protocol.Plan, until protocol.Minute) {
	if plan != nil && until > d.at {
		s := d.under(plan, d.owed)
		for m := d.at; m < until && (m < plan.End() || s.owed > 0); m++ {
			d.wasCold = d.wasCold || d.nearsStrips(s.owed)
			s.live(m)
			s.mayBeHeldAfter(m)
		}
		d.owed = s.owed
	}
	d.at = max(d.at, until)
}

// demand is what devices may draw in one minute, counted in the three ways that have a bound.
type demand struct {
	turns      float64
	withNormal float64 // turns, and the normal draw of those that are free
	total      float64 // that, and catching up
	driven     float64 // turns and catching up
}

// worstOf raises each minute of a device's demand, from the given one on, to what it is under a plan.
// Minutes after the end of the result have only its normal draw. Grace is taken off each spell of catching up.
func (h *house) worstOf(minutes []demand, plan *protocol.Plan, owed, grace float64, from protocol.Minute) []demand {
	s, end, known := h.under(plan, min(owed, h.deepest)), max(plan.End(), plan.Hold.WarmBy), len(minutes)
	slack, holds := grace*h.gains, plan.Hold.Any()
	stripsSlack, surelyStrips := h.gains+h.strips/3, h.cold+grace*(h.gains+h.strips)
	for m := from; m <= max(end, from) || s.owed > 0 || int(m-from) < known; m++ {
		// Rounding can give the strips one minute more, which makes up for several without them.
		if grace > 0 && slack < stripsSlack && (h.wasCold || h.nearsStrips(s.owed)) {
			slack = stripsSlack
		}
		limit, catchingUp := s.live(m)
		if s.owed < slack {
			catchingUp = 0
		} else if grace > 0 && catchingUp > h.rated && s.owed < surelyStrips {
			catchingUp = h.rated
		}
		s.mayBeHeldAfter(m)
		turn, load := float64(max(limit, 0)), h.normal
		if limit != protocol.Free {
			load = turn
		}
		if holds {
			turn, load = h.underHold(plan, m)
		}
		if int(m-from) == len(minutes) {
			minutes = append(minutes, demand{})
			if known > 0 {
				load = max(load, h.normal) // an earlier plan has ended
			}
		}
		minutes[m-from].atLeast(turn, load, catchingUp)
	}
	return minutes
}

func (d *demand) atLeast(turn, load, catchingUp float64) {
	raise := func(x *float64, to float64) {
		if to > *x {
			*x = to
		}
	}
	raise(&d.turns, turn)
	raise(&d.withNormal, load)
	raise(&d.driven, turn)
	raise(&d.driven, catchingUp)
	raise(&d.total, load)
	raise(&d.total, catchingUp)
}

// usualAndLargest returns what a transformer's devices draw on any night, and the most that one of them can.
func usualAndLargest(parties []party) (usual, largest float64) {
	var variance, start float64
	for i := range parties {
		h := &parties[i].house
		usual, variance = usual+min(h.normal, h.rated+h.strips), variance+h.normal*max(0, h.rated-h.normal)
		start, largest = max(start, h.rated+h.strips-h.normal), max(largest, h.rated+h.strips)
	}
	return usual + max(start, 2*math.Sqrt(variance)), largest
}
