package steward

import (
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

const (
	// The panels are judged over at least shortestFall, and over about longestFall where the charge moves often enough.
	shortestFall, longestFall = protocol.OneMinute, 4 * protocol.OneMinute
	// What was learned is forgotten after forgetPanels with no supply.
	forgetPanels = 10 * protocol.OneMinute
	// coarsestCharge is the largest step in which an inverter is taken to show its charge, until it shows a larger.
	coarsestCharge = 0.01
	// capacityDoubt is the share of the output that an error of the nameplate or the gauge could explain.
	capacityDoubt = 0.1
)

// panels works out how much of a hybrid inverter's output is not its battery's. No register says, but over minutes
// the battery can have supplied only as much as its charge has fallen. Only time in which it supplies is counted.
type panels struct {
	total mark
	// falls are the totals at the recent moments when the charge fell. Between two of them, its rounding cancels.
	falls []mark
	// charged and seenAt are of the last reading that had an output, and step is the last fall.
	charged, step float64
	seenAt        protocol.Millis
}

// mark has the energy that the inverter has given and that the battery has lost, in so much time.
type mark struct {
	time        protocol.Millis
	given, lost float64
}

// power returns a reading's power, less what the panels give.
func (p *panels) power(timer protocol.Millis, r *driver.Reading, capacity protocol.WattHours) protocol.Watts {
	if r.Output <= 0 {
		return r.Power.Value
	}
	since := timer - p.seenAt
	if p.seenAt == 0 || since > forgetPanels {
		*p = panels{}
	} else if since < staleAfter {
		p.total.time, p.total.given = p.total.time+since, p.total.given+energy(float64(r.Output), since)
		if r.Charged < p.charged {
			p.fall(p.charged-r.Charged, capacity)
		}
	}
	p.charged, p.seenAt = r.Charged, timer
	sun := p.sun(capacity)
	if sun < capacityDoubt*float64(r.Output) {
		return r.Power.Value
	}
	return max(r.Power.Value, -max(r.Output-protocol.Watts(sun), r.Forced, 0))
}

func (p *panels) fall(share float64, capacity protocol.WattHours) {
	p.step, p.total.lost = share, p.total.lost+share*float64(capacity)
	p.falls = append(p.falls, p.total)
	for p.total.time-p.falls[min(1, len(p.falls)-1)].time >= longestFall {
		p.falls = p.falls[1:]
	}
}

// sun returns the watts that the battery's charge does not account for.
func (p *panels) sun(capacity protocol.WattHours) (watts float64) {
	var last mark
	if n := len(p.falls); n > 0 {
		last = p.falls[n-1]
		watts = unaccounted(p.falls[0], last)
	}
	// Since the last fall, the battery can have given no more than the next will show.
	most := p.total
	most.lost += max(p.step, coarsestCharge) * float64(capacity)
	return max(watts, unaccounted(last, most))
}

func unaccounted(from, to mark) float64 {
	if to.time-from.time < shortestFall {
		return 0
	}
	return (to.given - from.given - (to.lost - from.lost)) * float64(protocol.Hour) / float64(to.time-from.time)
}
