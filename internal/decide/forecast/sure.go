package forecast

import "northmere.example/rebound/internal/decide/forecast/thermal"

// A forecast errs on the cold side, which is safe for headroom. A promise needs the other side: less heating is less to cut.

// doubtHeating fills in an outlook's Unknown and Unsure.
func (s *section) doubtHeating(o *Outlook) {
	var heating, unknown float32
	for _, z := range s.zones {
		s.eachHeater(z, func(d *device) {
			// Until a house is known it has its neighbours' model, or the default, and so their error too.
			heating, unknown = heating+d.plant.Rated, unknown+d.plant.Rated*max(d.normalError-wellKnown, 0)
		})
	}
	o.Unknown = unknown / max(heating, 1)
	for block := range o.Unsure {
		o.Unsure[block] = 1 - s.shareIfWarmer(o, block)
	}
}

// shareIfWarmer returns the share of a block's heating that would be left, if each forecast that the houses cannot judge yet came true.
func (s *section) shareIfWarmer(o *Outlook, block int) float32 {
	middle, doubted := middleOf(o.Start, block), false
	for _, z := range s.zones {
		doubted = doubted || z.checks.Warmer(z.weather, middle) > 0
	}
	if !doubted {
		return 1
	}
	var expected, least float32
	for _, z := range s.zones {
		outdoor := z.outdoor(middle) + z.checks.Warmer(z.weather, middle)
		held, warm := z.air(middle), thermal.NewAir(outdoor, z.gain(middle, outdoor))
		s.eachHeater(z, func(d *device) {
			expected, least = expected+d.plant.Normal(d.house, celsius(d.setpoint), held), least+d.plant.Normal(d.house, celsius(d.setpoint), warm)
		})
	}
	return min((least+1)/(expected+1), 1)
}
