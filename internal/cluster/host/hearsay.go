package host

import (
	"time"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
)

// An undated change is dated by its leader's timer, which a server that started later has never heard. So servers tell
// each other, with the time, how long ago such changes were made. That lasts through restarts while any server runs.

// keptHearsay bounds the readings that are known only from others. They repeat those that still matter.
const keptHearsay = 4096

// agedTimer is a reading of some server's timer, and how long ago it showed that, at least.
type agedTimer struct {
	Reading control.Timer `wire:"1"`
	Age     time.Duration `wire:"2"`
}

// ageOf implements control.Ages.
func (h *Host) ageOf(reading control.Timer) (protocol.Millis, bool) {
	t := &h.control.timers
	t.mu.Lock()
	defer t.mu.Unlock()
	earliest, _, known := t.recall(reading)
	return h.with.Pace.Scaled(h.Elapsed() - earliest), known
}

// recall is convert, but takes the others' word for a run that this server has not heard.
func (t *peerTimers) recall(reading control.Timer) (earliest, latest time.Duration, known bool) {
	if at, told := t.hearsay[reading]; told && reading.Run != t.run && len(t.offsets[reading.Run]) == 0 {
		return at, at, true
	}
	earliest, latest, known = t.convert(reading)
	return earliest, latest, known && reading.Run != 0
}

// noteUndated takes the readings at which the undated changes were proposed.
func (t *peerTimers) noteUndated(readings []control.Timer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.undated = readings
}

// tell returns the ages of the undated changes, as far as they are known.
func (t *peerTimers) tell(now time.Duration) (ages []agedTimer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, reading := range t.undated {
		if _, latest, known := t.recall(reading); known {
			ages = append(ages, agedTimer{reading, now - latest})
		}
	}
	return ages
}

// hear takes what another server has told. Delay only makes a change seem later, so the earliest word stands.
func (t *peerTimers) hear(ages []agedTimer, answered time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.hearsay == nil || len(t.hearsay) > keptHearsay+len(ages) {
		t.hearsay = map[control.Timer]time.Duration{}
	}
	for _, a := range ages {
		if at, told := t.hearsay[a.Reading]; !told || answered-a.Age < at {
			t.hearsay[a.Reading] = answered - a.Age
		}
	}
}
