package forecast

import "northmere.example/rebound/protocol"

// What strips add to a compressor that cannot keep up is a small difference of large heats, and so is easily a few percent out.
// Mirrors follow each house, and have no such error. So the forecast starts from what they draw.

// startFromMirrors corrects the inverters whose strips will have to help. The outlook must begin now.
// It waits for a plan to show their walls. Until then those seem too heavy, which errs the other way.
func (m *Models) startFromMirrors(heaters []Heater, now protocol.Instant) {
	const fewWatts, fadeBlocks = 100_000, 24 // a few dozen houses
	var forecast, mirrored float32
	var corrected []*[BlockCount]float32
	for i := range heaters {
		if h, d := &heaters[i], &m.devices[heaters[i].Slot]; h.sagging != nil && d.steers() && d.mirrored() && !d.undisturbed(now) && d.mirror.lately.count >= latelyMinutes {
			forecast, mirrored, corrected = forecast+h.sagging[0], mirrored+d.mirror.lately.value, append(corrected, h.sagging)
		}
	}
	for _, draws := range corrected {
		off := (mirrored - forecast) / (forecast + fewWatts)
		for block := range draws {
			draws[block], off = draws[block]*(1+off), off-off/fadeBlocks
		}
	}
}

// followFlatOut keeps what a compressor that cannot keep up would draw with no plan. Its normal draw has the strips
// that it will need in the end, but its house takes hours to sag that far. So this starts from what it drew, and nears that slowly.
func (d *device) followFlatOut(now protocol.Instant, hours float32) {
	const memory, sagHours = 60, 6 // minutes
	switch f := &d.flatOut; {
	case d.plant.Strips == 0 || d.mirrored() || d.twin != nil || d.normal < d.plant.Rated:
		*f = mean{}
	case !d.undisturbed(now):
		f.value += (d.normal - f.value) * min(hours/sagHours, 1)
	case d.At != d.sweptAt && !d.energy.Unmeasured():
		f.add(d.recentPower(), memory)
	}
}
