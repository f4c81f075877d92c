package steward

import (
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

const (
	// tallyLead is how far a total may run ahead of its stored copy.
	tallyLead protocol.WattHours = 100
	// coarsestCount is the largest step in which a counter moves.
	coarsestCount = 1000
)

// Tally is a lifetime total of energy.
type Tally struct {
	Total float64 `json:"total_wh"`
	// Ceiling is no less than any total that has been reported, so that none falls after a crash.
	Ceiling protocol.WattHours `json:"ceiling_wh"`
	// Counter is the device's own count, as last read. It has been Unmoved for so long, in which the device drew an Estimated energy.
	Counter   driver.Maybe[protocol.WattHours] `json:"counter"`
	Unmoved   protocol.Millis                  `json:"unmoved_ms,omitempty"`
	Estimated float64                          `json:"estimated_wh,omitempty"`
	// Guessed is the part of that which is in Total, since the counter could not be read.
	Guessed float64 `json:"guessed_wh,omitempty"`

	shown protocol.WattHours
}

// add counts a time by the device's counter, which runs while the hub does not. The estimate stands in while
// there is none, and for one that falls, or rises by more than twice the rated power could give.
func (t *Tally) add(counter driver.Maybe[protocol.WattHours], estimate float64, d protocol.Millis, rated protocol.Watts) {
	t.Unmoved, t.Estimated = t.Unmoved+d, t.Estimated+estimate
	if !counter.Known {
		t.Total, t.Guessed = t.Total+estimate, t.Guessed+estimate
		return
	}
	rise := float64(counter.Value - t.Counter.Value)
	if !t.Counter.Known || rise < 0 || rise > energy(2*float64(rated), t.Unmoved)+coarsestCount {
		rise = t.Estimated
	}
	if t.Total, t.Guessed = t.Total+rise-t.Guessed, 0; counter != t.Counter {
		t.Counter, t.Unmoved, t.Estimated = counter, 0, 0
	}
}

// show returns the total to report, and raises the ceiling if need be.
func (t *Tally) show() protocol.WattHours {
	if t.shown = max(t.shown, protocol.WattHours(t.Total)); t.shown > t.Ceiling {
		t.Ceiling = t.shown + tallyLead
	}
	return t.shown
}
