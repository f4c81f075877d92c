package host

import (
	"slices"
	"time"

	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// An undated change is dated by its leader's timer, which a server that started later has never heard. So servers tell
// each other, with the time, how long ago such changes were made. That lasts through restarts while any server runs.
// If all restart, the uptime of the machine that made the change tells as much, unless that has rebooted.

// keptHearsay bounds the readings that are known only from others. They repeat those that still matter.
const keptHearsay = 4096

// agedTimer is a reading of some server's timer, and how long ago it showed that, at least.
type agedTimer struct {
	Reading control.Timer `wire:"1"`
	Age     time.Duration `wire:"2"`
}

// undatedChange is the reading at which a change was proposed, and this server's own when it first saw the change.
type undatedChange struct {
	group    replica.GroupID
	proposed control.Timer
	seen     time.Duration
}

// ageOf implements control.Ages.
func (h *Host) ageOf(reading control.Timer) (protocol.Millis, bool) {
	t := &h.control.timers
	t.mu.Lock()
	defer t.mu.Unlock()
	if earliest, _, known := t.recall(reading); known {
		return h.with.Pace.Scaled(h.Elapsed() - earliest), true
	}
	if i := slices.IndexFunc(t.undated, func(u undatedChange) bool { return u.proposed == reading }); i >= 0 {
		return h.with.Pace.Scaled(h.Elapsed() - t.undated[i].seen), false
	}
	return 0, false
}

// ownersTimers implements owner.Timers.
type ownersTimers struct{ *Host }

func (h ownersTimers) Timer() shard.Timer { return shard.Timer(h.readTimer()) }

func (h ownersTimers) Age(reading shard.Timer) protocol.Millis {
	age, _ := h.ageOf(control.Timer(reading))
	return age
}

// noteUndated keeps track of the shard's undated changes. The caller holds mu.
func (g *Shard) noteUndated() {
	var readings []control.Timer
	for _, reading := range g.state.Undated {
		readings = append(readings, control.Timer(reading))
	}
	g.host.control.timers.noteUndated(replica.GroupID(g.id), readings, g.host.Elapsed)
}

// recall is convert, but takes the machine's uptime, or the others' word, for a run that this server has not heard.
func (t *peerTimers) recall(reading control.Timer) (earliest, latest time.Duration, known bool) {
	at, told := t.hearsay[reading]
	if reading.Boot != 0 && reading.Boot == t.boot {
		at, told = reading.Began+reading.Elapsed-t.began, true
	}
	if told && reading.Run != t.run && len(t.offsets[reading.Run]) == 0 {
		return at, at, true
	}
	earliest, latest, known = t.convert(reading)
	return earliest, latest, known && reading.Run != 0
}

// noteUndated takes the readings at which a group's undated changes were proposed.
func (t *peerTimers) noteUndated(group replica.GroupID, readings []control.Timer, now func() time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.undated = slices.DeleteFunc(t.undated, func(u undatedChange) bool { return u.group == group && !slices.Contains(readings, u.proposed) })
	for _, reading := range readings {
		if !slices.ContainsFunc(t.undated, func(u undatedChange) bool { return u.group == group && u.proposed == reading }) {
			t.undated = append(t.undated, undatedChange{group, reading, now()})
		}
	}
}

// tell returns the ages of the undated changes, as far as they are known.
func (t *peerTimers) tell(now time.Duration) (ages []agedTimer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, u := range t.undated {
		if _, latest, known := t.recall(u.proposed); known {
			ages = append(ages, agedTimer{u.proposed, now - latest})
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
