package thermal

// A thermostat that takes timed holds tells only how long its compressor ran. See journal/timed-holds.md.

// Watts says what a heat pump's watts stand for.
type Watts uint8

// The kinds of watts.
const (
	Measured Watts = iota
	// RunTime is the nameplate of a single speed, for as long as it ran. It then follows the unit's capacity, which the cold lowers faster than its efficiency.
	RunTime
	// Supposed are those of the usual inverter, which nothing measures. So its defrosts are in no lesson, and must be allowed for.
	Supposed
)

const (
	// frostsUnder is the COP at 4 °C. In colder air, defrosts cost usualFrost of a compressor's heat.
	frostsUnder, usualFrost = 3.1, 0.07
	// usualInverter is the heat that each watt gives in an inverter flat out, by RESNET's means, against that in a single-speed unit.
	usualInverter = 0.92
	// UsualLeast is the share of its full power under which an inverter cycles.
	UsualLeast = 0.3
)

// timedOutput is Output for watts that are not measured.
func (p Plant) timedOutput(a Air) float32 {
	switch {
	case p.Watts == RunTime:
		return a.COP * (0.32 + 0.205*a.COP) // the share of its nameplate that it draws, by OCHRE's curves
	case a.COP < frostsUnder:
		return a.COP * usualInverter * (1 - usualFrost)
	}
	return a.COP * usualInverter
}

// Thawing returns the mean watts of a supposed unit's strips in its defrosts, while it runs all the time. They give no more heat than they draw.
func (p Plant) Thawing(a Air) float32 {
	if p.Watts != Supposed || a.COP >= frostsUnder {
		return 0
	}
	return p.Thaw
}

// supposedHeat is Heat for such a unit.
func (p Plant) supposedHeat(watts float32, a Air) float32 {
	thaw := min(p.Thawing(a), watts)
	p.Thaw = 0
	return p.Heat(watts-thaw, a) + thaw/p.Rated
}

// supposedDrawing is Drawing for such a unit.
func (p Plant) supposedDrawing(heat float32, a Air) float32 {
	thaw := p.Thawing(a) * min(max(heat, 0)/(UsualLeast*p.Output(a)+p.Thaw/p.Rated), 1)
	p.Thaw, p.Strips = 0, p.Strips-thaw
	return p.Drawing(heat-thaw/p.Rated, a) + thaw
}

// supposedNormal is Normal for such a unit. Its room sags before strips make up the rest.
func (p Plant) supposedNormal(h House, setpoint float32, a Air) float32 {
	need := h.Loss * (setpoint - a.Balance)
	return p.supposedDrawing(min(need, max(need-h.Loss*StripsSag, p.Output(a)+p.Thawing(a)/p.Rated)), a)
}
