package settle

import (
	"slices"

	"northmere.example/rebound/internal/forecast"
	"northmere.example/rebound/internal/grid"
	"northmere.example/rebound/protocol"
)

// Energy between reports this close together is spread evenly. Over a longer gap it follows the plan.
const shortGap = 100 * protocol.Second

// entry is how far one device's energy has been booked.
type entry struct {
	sheet             *sheet
	slot              grid.Slot
	home, transformer string
	first             bool // it stands for its home when homes are counted

	// Everything before at is booked. If counted, drawn and supplied were its totals then.
	at              protocol.Instant
	counted         bool
	drawn, supplied protocol.WattHours
	normal          float32 // watts, then
	// Its transformer's meter last showed a power cut in these minutes.
	darkFrom, darkUntil protocol.Minute
	waits               uint8
	twin                twin

	rows []row
}

// twin is the home as it would be with no event. It matters only after a power
// cut, when homes that have all cooled together do not draw their normal mean.
type twin struct {
	thermostat forecast.Thermostat
	afterCut   bool
}

// row is one device's part in one event. Energy is in watt-minutes.
type row struct {
	event            protocol.EventID
	baseline, actual float32 // during the cut
	rebound          float32
	served           bool // it held a plan for the event
	overrode         bool
	estimated        bool // some of the cut was never confirmed
}

func (e *entry) row(event protocol.EventID) *row {
	for i := range e.rows {
		if e.rows[i].event == event {
			return &e.rows[i]
		}
	}
	e.rows = append(e.rows, row{event: event})
	return &e.rows[len(e.rows)-1]
}

// watch notes power cuts, and which events the device takes part in.
func (e *entry) watch(sample *forecast.Sample, s *sheet, held forecast.Held) {
	e.transformer = sample.Transformer
	if sample.Dark {
		if e.darkUntil < s.through-1 {
			e.darkFrom = s.through - 2 // the reading that shows it is a little late
		}
		e.darkUntil = s.through
	}
	for _, a := range s.accounts {
		if a.final || s.through <= a.Start || e.at.Minute() > a.End {
			continue
		}
		r := e.row(a.ID)
		if !r.served {
			plan := held(e.slot)
			r.served = plan != nil && slices.Contains(plan.Events, a.ID)
		}
		overriding := sample.Mode == protocol.ModeOverride && sample.At.Minute() >= a.Start && sample.At.Minute() < a.End
		r.overrode = r.overrode || overriding || sample.OverrodeAt >= a.Start && sample.OverrodeAt < a.End
	}
}

func (e *entry) moveTo(sample *forecast.Sample) {
	e.at, e.counted, e.drawn, e.supplied, e.normal = sample.At, true, sample.Drawn, sample.Supplied, sample.Normal
	if !e.twin.afterCut {
		e.twin.thermostat = sample.NoEvent
	}
}

// ready reports whether there is new energy to book. A device that returns with no
// clock is given a few minutes to get the time, and to say whether it lost power.
func (e *entry) ready(sample *forecast.Sample) bool {
	const mostWaits = 5
	if sample.At <= e.at {
		return false
	}
	if sample.Clockless && sample.At.Sub(e.at) > shortGap && e.waits < mostWaits {
		e.waits++
		return false
	}
	e.waits = 0
	return true
}

// advance books the energy up to a new report.
func (e *entry) advance(sample *forecast.Sample, held forecast.Held, p *poster) {
	during := sample.At.Sub(e.at)
	drawn, supplied := sample.Drawn-e.drawn, sample.Supplied-e.supplied
	measured := e.counted && forecast.PossibleEnergy(drawn, sample.Most, during) && forecast.PossibleEnergy(supplied, sample.Most, during)
	g := gap{entry: e, sample: sample, until: sample.At}
	switch {
	case measured && during <= shortGap:
		watts := float32(drawn-supplied) * float32(protocol.Hour) / float32(during)
		for m := e.at.Minute(); m.Start() < g.until; m++ {
			part := g.part(m)
			p.post(m, part, g.baseline(m, part, &e.twin), watts, confirmed)
		}
	case measured:
		g.plan = held(e.slot)
		g.fill(60*float32(drawn), 60*float32(supplied), p)
	default:
		g.plan = held(e.slot)
		g.estimate(&e.twin, p, 0)
	}
	e.moveTo(sample)
}

// gap is the time from what is booked for a device until some later moment.
type gap struct {
	*entry
	sample *forecast.Sample
	plan   *protocol.Plan
	until  protocol.Instant
}

// first returns the gap's first minute that any event can care about.
func (g *gap) first() protocol.Minute {
	return max(g.at.Minute(), g.until.Minute()-2*protocol.Horizon-Recovery-Patience)
}

// part returns how much of minute m is in the gap.
func (g *gap) part(m protocol.Minute) float32 {
	return float32(min((m+1).Start(), g.until)-max(m.Start(), g.at)) * (1 / float32(protocol.OneMinute))
}

func (g *gap) powerCut(m protocol.Minute) bool {
	if s := g.sample; s.PowerBackAt > max(g.darkFrom, g.at.Minute()) {
		return m >= s.PowerCutAt && m < s.PowerBackAt // the device knows better than the meter
	}
	return m >= g.darkFrom && m < g.darkUntil
}

// normalAt returns the normal draw, which moves steadily from one end of the gap to the other.
func (g *gap) normalAt(m protocol.Minute) float32 {
	return g.normal + (g.sample.Normal-g.normal)*max(float32(m.Start()-g.at), 0)/float32(g.until-g.at)
}

// baseline returns the draw with no event in part of minute m, and takes the twin through it.
func (g *gap) baseline(m protocol.Minute, part float32, t *twin) float32 {
	if g.powerCut(m) {
		t.thermostat.Unpowered(part)
		t.afterCut = true
		return 0
	}
	if t.afterCut {
		var share float32
		if share, t.afterCut = t.thermostat.Run(part); t.afterCut {
			return share * float32(g.sample.Rated)
		}
	}
	return g.normalAt(m)
}

// expected returns what the device probably drew and supplied in minute m, going by its plan and its notes.
func (g *gap) expected(m protocol.Minute) (draw, supply float32) {
	s := g.sample
	normal, limit := g.normalAt(m), protocol.Free
	if g.plan != nil {
		limit = g.plan.Caps.At(m)
	}
	// A note explains a minute if it fell within the gap, or if the device was already in that mode.
	since := func(noted protocol.Minute, mode protocol.Mode) bool {
		return m >= noted && (noted >= g.at.Minute() || s.Mode == mode)
	}
	switch {
	case g.powerCut(m):
		return 0, 0
	case limit != protocol.Free && since(s.OverrodeAt, protocol.ModeOverride):
		return (normal + float32(s.Rated)) / 2 * heats(s), 0
	case s.Battery:
		if g.plan != nil {
			supply = float32(min(max(g.plan.Discharge.At(m), 0), s.HomeLoad))
		}
		return float32(min(max(limit, 0), s.Rated)), supply
	case limit >= s.Rated:
		return float32(s.Rated), 0
	case limit == protocol.Free, since(s.FloorRunAt, protocol.ModeFloor), s.Mode == protocol.ModeFallback && m >= g.plan.CutEnd:
		return normal, 0
	}
	return 0, 0
}

func heats(s *forecast.Sample) float32 {
	if s.Battery {
		return 0
	}
	return 1
}

// fill books measured energy, in watt-minutes, in the shape that was expected.
func (g *gap) fill(drawn, supplied float32, p *poster) {
	var expectedDraw, expectedSupply, powered float32
	for m := g.first(); m.Start() < g.until; m++ {
		draw, supply := g.expected(m)
		part := g.part(m)
		expectedDraw, expectedSupply = expectedDraw+draw*part, expectedSupply+supply*part
		if !g.powerCut(m) {
			powered += part
		}
	}
	for m := g.first(); m.Start() < g.until; m++ {
		draw, supply := g.expected(m)
		var watts float32
		if !g.powerCut(m) {
			watts = stretch(draw, expectedDraw, drawn, powered) - stretch(supply, expectedSupply, supplied, powered)
		}
		part := g.part(m)
		p.post(m, part, g.baseline(m, part, &g.twin), watts, confirmed)
	}
}

// stretch adjusts one minute's expected power so that the minutes sum to what
// was measured. It scales them, unless the measure is so much larger that the
// plan cannot explain it: that excess is spread evenly.
func stretch(power, expected, measured, minutes float32) float32 {
	const mostScale = 1.25
	if expected > 0 && measured <= mostScale*expected {
		return power * measured / expected
	}
	return power + (measured-expected)/minutes
}

// estimate posts what the device has probably done, allowing for the chance,
// at the given rate an hour, that its resident has since overridden.
func (g *gap) estimate(t *twin, p *poster, overrideRate float32) {
	certainty := unconfirmed
	if g.until.Sub(g.at) <= usualDelay {
		certainty = confirmed
	}
	var overridden float32
	for m := g.first(); m.Start() < g.until; m++ {
		part := g.part(m)
		baseline := g.baseline(m, part, t)
		draw, supply := g.expected(m)
		watts := draw - supply
		switch {
		case g.plan == nil || g.plan.Caps.At(m) == protocol.Free:
			watts += baseline - draw // it does as it would with no event
		case certainty == confirmed:
			watts = float32(min(max(g.sample.Power, -g.sample.Most), g.sample.Most))
		case m < g.plan.CutEnd && !g.powerCut(m):
			overridden = min(overridden+overrideRate*part/60, 1)
			watts += overridden * (float32(g.sample.Rated)*heats(g.sample) - watts)
		}
		p.post(m, part, baseline, watts, certainty)
	}
}

// usualDelay is how far behind a device's reports may be before it counts as silent.
const usualDelay = 150 * protocol.Second
