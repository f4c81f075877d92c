package forecast

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// The free heat that a history shows goes to its zone, where no correction of a house would reach it.
// So each transformer keeps its own part, and the zone the rest, and the sum is made again when a part is taken back.

type gainsPart struct {
	hours profile `wire:"1,columns"`
}

// keepRest begins to keep the zone's rest apart, before any history is added. All that it has so far belongs to that.
func (z *zone) keepRest() {
	if z.restOfGains == nil {
		z.restOfGains = &gainsPart{z.gains}
	}
}

// addGains adds what one hour of a history has shown.
func (t *transformer) addGains(hour int, outdoor, gain, homes float32) {
	if t.zone.keepRest(); t.gains == nil {
		t.gains = new(gainsPart)
	}
	t.gains.hours.add(hour, outdoor, gain, homes, unlimited)
	t.zone.gains.add(hour, outdoor, gain, homes, unlimited)
}

// takeBackGains forgets what the transformer's histories have shown.
func (t *transformer) takeBackGains() {
	if t.gains != nil {
		t.zone.keepRest()
		t.gains, t.zone.gainsTakenBack = nil, true
	}
}

// claimGains is for a transformer whose gains are about to be learned again, from the devices that it now has.
// Those that came from another on the feeder have their share taken back there.
func (t *transformer) claimGains(devices []device, now protocol.Minute) {
	for i := range t.imported {
		t.imported[i].takenBack = !slices.ContainsFunc(t.slots, func(s grid.Slot) bool { return devices[s].id == t.imported[i].device })
	}
	for _, slot := range t.slots {
		if d := &devices[slot]; d.carried != nil {
			for _, old := range t.section.transformers {
				if old != t && old.takeBackShare(d.id) && old.zone != t.zone {
					t.section.sumGains(old.zone, now)
				}
			}
		}
	}
}

// takeBackShare reports whether a heater had a share of the gains. All are taken to have had the same.
func (t *transformer) takeBackShare(device string) bool {
	left, whole := t.importedOf(device), t.gains
	if left == nil || !left.heats || left.takenBack || whole == nil {
		return false
	}
	left.takenBack = true
	var others float32
	for _, d := range t.imported {
		if d.heats && !d.takenBack {
			others++
		}
	}
	t.takeBackGains()
	t.gains = new(gainsPart)
	t.gains.hours.join(&whole.hours, others/(others+1))
	return true
}

// sumGains makes a zone's gains again, if a part has been taken back.
func (s *section) sumGains(z *zone, now protocol.Minute) {
	if !z.gainsTakenBack {
		return
	}
	z.gains, z.gainsTakenBack = z.restOfGains.hours, false
	for _, t := range s.transformers {
		if t.zone == z && t.gains != nil {
			days := float64(max(now-t.importedUntil, 0)) / (60 * hoursPerDay)
			z.gains.join(&t.gains.hours, float32(math.Exp(-days/profileDays)))
		}
	}
}

// join adds another profile, at a share of its weight.
func (p *profile) join(other *profile, share float32) {
	for hour, seen := range other {
		if weight := share * seen.weight; weight > 0 {
			var within scatter
			within.add(seen.scatter, share)
			p.add(hour, seen.outdoor, seen.value, weight, unlimited)
			p[hour].add(within, 1)
		}
	}
}
