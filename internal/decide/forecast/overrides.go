package forecast

import (
	"math"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// overrides counts overrides against the hours that homes have spent in a cut.
type overrides struct {
	count float64 `wire:"1"`
	hours float64 `wire:"2"`
}

// watch counts the time since the device was last watched, however long that is:
// an override made during a silence or a failover comes with the hours in which it could have been.
func (o *overrides) watch(d *device, held Held, slot grid.Slot) {
	since, was := d.watchedAt, d.watchedMode
	d.watchedAt, d.watchedMode = d.heard, d.Mode
	if was == protocol.ModeNormal || was == protocol.ModeOverride {
		return
	}
	plan := held(slot)
	if plan == nil || since >= plan.CutEnd.Start() {
		return
	}
	o.hours += float64(hours(min(d.heard, plan.CutEnd.Start()).Sub(since)))
	if d.Mode == protocol.ModeOverride {
		o.count++
	}
	// Residents tire as a cold snap wears on, so only the last few hundred overrides count.
	if o.count > 400 {
		o.count, o.hours = o.count/2, o.hours/2
	}
}

// guessedOverrides is 4% an hour, which a few hundred home-hours outweigh.
var guessedOverrides = overrides{count: 8, hours: 200}

// doubt returns one standard deviation of rate.
func (o *overrides) doubt() float64 { return math.Sqrt(o.count) / o.hours }

func (o *overrides) rate() float64 { return o.count / o.hours }
