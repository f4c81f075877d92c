package forecast

import "northmere.example/rebound/protocol"

// Thermostats that come back from a flicker at rest make a surge an hour later. Those that keep their calls make none.
// A held one cannot show which kind it is, so it gets a second twin, of the other kind. Load that only the first draws is unproven:
// it is still expected, but it is no part of a peak that a recovery may rise to.

// doubtCalls gives a second twin to each heater that needs one, and takes it away once enough thermostats have shown their kind.
func (s *section) doubtCalls() {
	const enough, vouchesFor = 30, 5
	var heaters, shown int
	for _, z := range s.zones {
		s.eachHeater(z, func(d *device) {
			if heaters++; d.call.shown {
				shown++
			}
		})
	}
	proven := shown >= enough || shown*vouchesFor >= heaters
	for _, z := range s.zones {
		s.eachHeater(z, func(d *device) { d.doubtCall(proven || d.call.shown) })
	}
}

func (d *device) doubtCall(proven bool) {
	switch t := d.twin; {
	case t == nil || t.at >= t.darkUntil+twinLife:
		d.ifKept = nil
	case proven && d.ifKept != nil:
		if d.call.keeps {
			d.twin, d.foreseen = d.ifKept, nil
			d.twin.keepsCall = false
		}
		d.ifKept = nil
	case !proven && d.ifKept == nil && t.at < t.darkUntil:
		d.ifKept = new(*t)
		d.ifKept.keepsCall = true
	}
}

// upsetIfKept gives the second twin, if there is one, an upset that the first has had in minute m.
func (d *device) upsetIfKept(m protocol.Minute, upset func(*twin)) {
	if d.ifKept != nil {
		d.ifKept.catchUp(d, m)
		upset(d.ifKept)
	}
}

// findUnproven works out Unproven, for an outlook and for each of its transformers.
func (m *Models) findUnproven(o *Outlook, now protocol.Minute) {
	for i := range o.Transformers {
		view := &o.Transformers[i]
		for j := range view.Heaters {
			h := &view.Heaters[j]
			if d := &m.devices[h.Slot]; d.ifKept != nil && !h.Steady() {
				for block, kept := range &d.prospectOf(d.ifKept, h.climate, now).draw {
					view.Unproven[block] += protocol.Watts(h.scale * (h.prospect.draw[block] - kept))
				}
			}
		}
		for block, more := range view.Unproven {
			o.Unproven[block], view.Unproven[block] = o.Unproven[block]+more, max(more, 0)
		}
	}
	for block, more := range o.Unproven {
		o.Unproven[block] = max(more, 0)
	}
}

// UnprovenPeak returns the highest Load that is partly unproven, from one minute through another, or zero.
func (o *Outlook) UnprovenPeak(from, through protocol.Minute) (peak protocol.Watts) {
	for block := o.Block(from); through >= o.Start && block <= o.Block(through); block++ {
		if o.Unproven[block] > 0 {
			peak = max(peak, o.Load[block])
		}
	}
	return peak
}

// unprovenNow returns the unproven part of what the last sweep took heaters to draw with no event.
func (s *section) unprovenNow(now protocol.Instant) (watts float32) {
	for _, z := range s.zones {
		s.eachHeater(z, func(d *device) {
			if d.ifKept == nil || d.conduct.leftAlone() || d.undisturbed(now) && !d.silent(now) && !d.energy.Unmeasured() {
				return
			}
			t := *d.ifKept
			t.catchUp(d, now.Minute()-1)
			watts += d.shadowed - t.draw(d, now.Minute(), z.now, d.normal)
		})
	}
	return max(watts, 0)
}
