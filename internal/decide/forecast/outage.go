package forecast

import "northmere.example/rebound/protocol"

// A restart is taken to explain a silence up to this long. A longer one may be the link's.
const longestRestart = 5 * protocol.OneMinute

// restarted goes by the uptime, since the protocol says only that the sequence rises.
func (d *device) restarted(r *protocol.Report, during protocol.Millis) bool {
	// A new owner has no sequence to go by, and gateways repeat reports from before the save. Those show no boot since then.
	if d.At == 0 && (during == 0 || r.Uptime > during+SilentAfter) {
		return false
	}
	if r.Uptime == 0 { // either it is left out, or the device reports as it starts
		return d.uptime > 0 && r.At == 0
	}
	return d.heard != 0 && (r.Uptime < d.uptime || r.Uptime+SilentAfter < during)
}

// onlyHubRestarted reports whether a device ran on while its hub restarted. A hub cannot tell its own reboot
// from a power cut, but a power cut would have restarted the neighbours too.
func (m *Models) onlyHubRestarted(d *device, r *protocol.Report, at protocol.Instant) bool {
	return r.Abilities.Has(protocol.Tethered) && d.transformer != nil && m.neighboursRanOn(d, at.Add(-r.Uptime))
}

func (m *Models) neighboursRanOn(d *device, back protocol.Instant) bool {
	ranOn := 0
	for _, slot := range d.transformer.slots {
		if other := &m.devices[slot]; other != d && back.Sub(other.At) < SilentAfter/2 && back.Sub(other.At)+other.uptime > longestRestart {
			ranOn++
		}
	}
	return 2*ranOn >= len(d.transformer.slots)
}

// noteRestart counts the time until a restart as a power cut, since the heater was off, event or no event.
// But one whose counters have moved was at work in its silence, and was off only for a moment.
func (d *device) noteRestart(at protocol.Instant, uptime protocol.Millis) {
	moved := float32(d.energy.Drawn.Total + d.energy.Supplied.Total - d.Drawn - d.Supplied)
	worked := d.At != 0 && moved > d.most()*float32(longestRestart)/float32(protocol.Hour)+d.energy.Drawn.Step
	back := max(at.Add(-uptime), d.At)
	d.PowerCutAt = d.At.Add(15 * protocol.Second).Minute()
	if d.At == 0 || worked { // a new owner does not know when it stopped either
		d.PowerCutAt = back.Minute() - 1
	}
	d.PowerBackAt = max(back.Minute(), d.PowerCutAt+1)
	d.restartInDoubt = !worked && d.At != 0 && back.Sub(d.At) > longestRestart
}

// judgeRestarts decides whether devices that restarted in a long silence were down throughout.
// They were not if most of those that return with them did not restart: then it was the links.
func (s *section) judgeRestarts() {
	var returned int
	var doubted []*device
	for _, t := range s.transformers {
		for _, slot := range t.slots {
			d := &s.models.devices[slot]
			if d.restartInDoubt {
				doubted = append(doubted, d)
			}
			if d.sweptAt != 0 && d.At.Sub(d.sweptAt) > longestRestart {
				returned++
			}
		}
	}
	for _, d := range doubted {
		if d.restartInDoubt = false; 2*len(doubted) <= returned {
			d.PowerCutAt, d.PowerBackAt = 0, 0
		}
	}
}

// followOutage takes a heater's twin and shadow through a power cut, once it is known, and reports
// whether it did. A device with no clock has yet to say when its power failed.
func (d *device) followOutage(now protocol.Minute) bool {
	if d.PowerCutAt < d.poweredSince || d.PowerBackAt <= d.poweredSince || d.Clockless {
		return false
	}
	if d.abilities.Has(protocol.Tethered) && d.transformer.section.models.neighboursRanOn(d, d.PowerBackAt.Start()) {
		d.PowerCutAt, d.PowerBackAt = 0, 0 // a new owner had yet to hear them
		return false
	}
	t := d.twinAt(d.PowerCutAt, celsius(d.setpoint))
	t.powerCut(d.PowerBackAt)
	d.twin, d.poweredSince = new(t), d.PowerBackAt
	d.upsetIfKept(d.PowerCutAt, func(t *twin) { t.powerCut(d.PowerBackAt) })
	d.foreseen = nil
	t.catchUp(d, now)
	d.mirrorPowerCut(now)
	d.shadow = shadow{offset: t.phases[0].indoor - t.setpoint, on: t.phases[0].on, known: true}
	return true
}

// inStep reports whether a house is still making up for a power cut. All its neighbours are
// then doing the same, so any error in their walls does not cancel, and would pass for weather.
func (d *device) inStep(now protocol.Instant) bool {
	back := d.PowerBackAt.Start()
	return now.Sub(back) < min(4*back.Sub(d.PowerCutAt.Start()), settleTime)
}
