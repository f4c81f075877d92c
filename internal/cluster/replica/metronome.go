package replica

import (
	"time"

	"northmere.example/rebound/internal/base/quiet"
	"northmere.example/rebound/internal/cluster/replica/core"
)

// metronome gives the core its ticks, on a beat that all servers share.
//
// Waking is most of what an idle server costs. So it sleeps through a tick that can
// wait, and gives that at the next waking, before anything that came after it was due.
type metronome struct {
	alarm *time.Timer
	// due is when the next tick is, and ringing when the alarm is set for: then, or a tick later.
	due, ringing time.Time
}

func newMetronome() *metronome {
	m := &metronome{alarm: time.NewTimer(time.Hour)}
	m.schedule(time.Now(), false)
	return m
}

// schedule sets the alarm after a tick.
func (m *metronome) schedule(now time.Time, nextCanWait bool) {
	period := core.TickInterval
	if nextCanWait {
		period *= 2
	}
	const margin = time.Millisecond // in case the wall clock is just short of the beat that has rung
	m.ringing = now.Add(margin + quiet.UntilBeat(now.Add(margin), period))
	m.due = m.ringing.Add(core.TickInterval - period)
	m.alarm.Reset(m.ringing.Sub(now))
}

func (m *metronome) dozing() bool { return m.due.Before(m.ringing) }

// sleptThrough reports, once, that a tick has come due in a doze.
func (m *metronome) sleptThrough(now time.Time) bool {
	if !m.dozing() || now.Before(m.due) {
		return false
	}
	m.due = m.ringing
	return true
}

// rouse has the next tick come on time after all.
func (m *metronome) rouse(now time.Time) {
	m.ringing = m.due
	m.alarm.Reset(m.ringing.Sub(now))
}
