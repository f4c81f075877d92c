package forecast

import "northmere.example/rebound/protocol"

// gridFlow tells whether a battery gives the flow at its home's grid connection as its home's load. Its own power is in that.
type gridFlow struct {
	// votes counts the minutes, less those against, in which the load has moved with the battery's own changes of power.
	votes int8 `wire:"1"`
	// power and rest, which is the load as given less the heaters, are as of the last two sweeps, newest first.
	power, rest [2]float32      `wire:"-"`
	heardFor    protocol.Minute `wire:"-"`
}

// givesGridFlow reports whether a battery's own power must be taken out of the load that it reports.
func (d *device) givesGridFlow() bool { return d.flow.votes > 1 }

// watchGridFlow takes a battery's new report. Changes are over two minutes, since its heater's report may be a sweep behind.
func (d *device) watchGridFlow(now protocol.Instant) {
	const leastChange, within, sure = 0.1, 0.15, 4 // of its rating; of the change; votes
	f, power, given := &d.flow, float32(d.Power), d.homeLoad
	if d.givesGridFlow() {
		given += d.Power
	}
	rest := float32(given)
	for heater := range d.heaters {
		rest -= heater.scale() * float32(heater.lastPower())
	}
	change, moved := power-f.power[1], rest-f.rest[1]
	near := func(a, b float32) bool { return max(a-b, b-a) < within*max(change, -change) }
	// One that covers its home holds the flow at zero whatever that draws, which shows nothing.
	covering := power < 0 && f.power[1] < 0 && near(float32(given), 0)
	if count(&f.heardFor, d.heatersHeard(now) && d.At.Sub(d.sweptAt) <= SilentAfter) > 2 && max(change, -change) > leastChange*d.plant.Rated {
		switch {
		case near(moved, change) && !covering:
			f.votes = min(f.votes+1, sure)
		case (near(moved, 0) || near(moved, -change)) && !covering:
			f.votes = max(f.votes-1, -sure)
		}
	}
	f.power, f.rest = [2]float32{power, f.power[0]}, [2]float32{rest, f.rest[0]}
	if d.homeLoad = given; d.givesGridFlow() {
		d.homeLoad -= d.Power
	}
}
