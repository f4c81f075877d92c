package forecast

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/protocol"
)

// OutlookAt is LaterOutlook for a day that stays at one temperature, whatever is forecast.
func (m *Models) OutlookAt(feeder string, now, later protocol.Instant, outdoor protocol.CentiC) *Outlook {
	m.supposed = &outdoor
	defer func() { m.supposed = nil }()
	return m.LaterOutlook(feeder, now, later)
}

// suppose puts a steady temperature in place of a zone's forecast, unless it is nil.
func (c *climate) suppose(z *zone, supposed *protocol.CentiC) {
	for block := 0; supposed != nil && block < len(c.air); block++ {
		outdoor := celsius(*supposed)
		c.air[block], c.outdoor[block] = thermal.NewAir(outdoor, z.gain(middleOf(c.start, block), outdoor)), outdoor
	}
}

// ColderSurvey is Survey by the colder forecast, where a zone has two. It is nil if none has a colder one than it believes.
// That is the one to keep a limit by: the other may show no need for turns at all.
func (m *Models) ColderSurvey(feeder string, now protocol.Instant) *Outlook {
	s := m.section(feeder)
	if s == nil || !slices.ContainsFunc(s.zones, func(z *zone) bool { return z.mayBeColder(now.Minute()) }) {
		return nil
	}
	m.fearing = true
	defer func() { m.fearing = false }()
	return m.Survey(feeder, now)
}

func (z *zone) mayBeColder(now protocol.Minute) bool {
	for m := now; m < now+protocol.Horizon; m += 60 {
		if z.checks.Colder(z.weather, m) > 0 {
			return true
		}
	}
	return false
}

// feared returns the degrees that the outlook being made takes off a zone's forecast in some minute.
func (m *Models) feared(z *zone, at protocol.Minute) float32 {
	if !m.fearing {
		return 0
	}
	return z.checks.Colder(z.weather, at)
}

// chill takes them off a climate.
func (m *Models) chill(c *climate, z *zone) {
	for block := 0; m.fearing && block < len(c.air); block++ {
		middle := middleOf(c.start, block)
		c.outdoor[block] -= m.feared(z, middle)
		if c.air[block] = thermal.NewAir(c.outdoor[block], z.gain(middle, c.outdoor[block])-z.draught); c.air[block].Balance < c.air[c.coldest].Balance {
			c.coldest = block
		}
	}
}
