package forecast

import "northmere.example/rebound/protocol"

// overrides counts overrides against the hours that homes have spent in a cut.
type overrides struct{ count, hours float64 }

func (o *overrides) watch(d *device, plan *protocol.Plan, elapsed float32) {
	if plan == nil || d.At.Minute() > plan.CutEnd || d.sweptMode == protocol.ModeOverride {
		return
	}
	o.hours += float64(elapsed)
	if d.Mode == protocol.ModeOverride {
		o.count++
	}
	// Residents tire as a cold snap wears on, so only the last few hundred overrides count.
	if o.count > 400 {
		o.count, o.hours = o.count/2, o.hours/2
	}
}

// guessedOverrides is a cautious 6% an hour, which a few hundred home-hours outweigh.
var guessedOverrides = overrides{count: 12, hours: 200}

func (o *overrides) rate() float64 { return o.count / o.hours }
