package forecast

import (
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
