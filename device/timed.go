package device

import "northmere.example/rebound/protocol"

// Timed follows plans on behalf of a thermostat that stores one hold, and is reached through its maker's cloud.
//
// A maker knows no versions, and a write can take minutes or be lost. So a plan is stored before its hold is written, one write is
// open at a time, and the plan is neither acknowledged nor declined until a reading from the thermostat shows which hold it has.
// The dispatcher charges for both meanwhile. Its host:
//
//   - passes each downlink to Receive, and calls Step at least once every Boot.Tick;
//   - writes the hold of the plan that Writing returns, unless MayWrite says that it is too late;
//   - passes each reading to Read, and what it shows of the hold to ReadBack or Overridden.
type Timed struct {
	Follower
	reading Reading
	// next is the newest plan that came while a write was open, or before the time was known.
	next *protocol.Plan
}

// Reading is what a maker's cloud last said of a thermostat.
type Reading struct {
	protocol.RunTime
	// Room has the resident's own setpoint, without the hold.
	Room
}

// NewTimed starts one. Varies says that its heat pump has a variable speed.
func NewTimed(varies bool, boot Boot) (Timed, error) {
	boot.Without = protocol.AllAbilities
	follower, err := newFollower(boot)
	if follower.abilities = protocol.Timed; varies {
		follower.abilities |= protocol.Varies
	}
	return Timed{Follower: follower}, err
}

// Receive is Follower.Receive.
func (t *Timed) Receive(timer protocol.Millis, d *protocol.Downlink) (reportNow bool) {
	rest, m := *d, &t.memory
	if p := d.Plan; p != nil && p.Version > max(m.Held, m.Declined) && !m.Lost {
		if rest.Plan = nil; (t.next == nil || p.Version > t.next.Version) && (m.Writing == nil || p.Version > m.Writing.Version) {
			t.next, reportNow = p, t.clock.hurry()
		}
	}
	reportNow = t.Follower.Receive(timer, &rest) || reportNow
	return t.takeNext(timer) || reportNow
}

// takeNext begins the write of a plan that waits, or answers it if it needs none or is too late for one. It reports whether it answered.
func (t *Timed) takeNext(timer protocol.Millis) bool {
	plan, next := t.next, t.memory
	if plan == nil || next.Writing != nil || !t.clock.settled() {
		return false
	}
	t.next = nil
	_, latest := t.clock.bounds(timer)
	switch {
	case latest.Minute() >= plan.AdoptBy || len(plan.Caps) > 0 && !plan.Hold.Any() || plan.Pickup != nil:
		next.Declined = plan.Version
	case sameFrom(latest.Minute(), plan.Hold, t.Hold()):
		next.Held, next.Plan = plan.Version, plan
	case !t.inTime(timer, plan) || plan.Hold.Any() && t.overridden() && plan.Hold.From < next.OverrideUntil:
		next.Declined = plan.Version
	default:
		next.Writing = plan
	}
	return t.commit(timer, &next) && next.Writing == nil
}

// sameFrom reports whether a thermostat would do the same under two holds, from a minute on.
func sameFrom(m protocol.Minute, a, b protocol.Hold) bool {
	return a.Sets() == b.Sets() || max(a.Until, b.Until)+protocol.EarlyRise < m
}

// inTime reports whether a write that began now would land before a plan's adopt-by time.
func (t *Timed) inTime(timer protocol.Millis, plan *protocol.Plan) bool {
	_, latest := t.clock.bounds(timer)
	return latest < (plan.AdoptBy - protocol.WriteTime).Start()
}

// commit makes a memory durable, and only then takes it up.
func (t *Timed) commit(timer protocol.Millis, next *Memory) bool {
	if next.Held != t.memory.Held && t.Plan() == nil {
		next.Engaged = false
	}
	if t.store.Save(next) != nil {
		t.refuse(timer) // the dispatcher repeats the plan
		return false
	}
	t.unsaved, t.fullUntil, t.savedNote = false, 0, next.LastNote
	t.memory, t.terms = *next, t.termsOf(next.Plan)
	return true
}

// Hold returns the one that the thermostat was last seen to take.
func (t *Timed) Hold() protocol.Hold {
	if t.memory.Plan == nil {
		return protocol.Hold{}
	}
	return t.memory.Plan.Hold
}

// Writing returns the plan whose write is open, or nil. If it has no hold, the write takes the thermostat's away.
func (t *Timed) Writing() *protocol.Plan { return t.memory.Writing }

// MayWrite reports whether the open write may still be sent, or sent again.
func (t *Timed) MayWrite(timer protocol.Millis) bool {
	return t.memory.Writing != nil && t.clock.settled() && t.inTime(timer, t.memory.Writing)
}

// ReadBack closes the open write. Taken says that the thermostat has shown its hold. Otherwise it has shown the old one, and no write
// can still be on its way. ReadBack reports whether to send a report now.
func (t *Timed) ReadBack(timer protocol.Millis, taken bool) bool {
	next := t.memory
	plan := next.Writing
	if plan == nil {
		return false
	}
	if next.Writing = nil; taken {
		next.Held, next.Plan = plan.Version, plan
	} else {
		next.Declined = plan.Version
	}
	if !t.commit(timer, &next) {
		return false
	}
	t.takeNext(timer)
	return true
}

// Read takes a reading, unless it has had a later one.
func (t *Timed) Read(r Reading) {
	if r.At > t.reading.At {
		t.reading = r
	}
}

// Overridden notes that the resident ended the hold some time ago, and reports whether that is news.
// No new hold is written until the given minute, or the end of the plan if that is later.
func (t *Timed) Overridden(timer, ago protocol.Millis, until protocol.Minute) bool {
	return t.Override(timer-ago, until)
}

// Step brings the mode and the notes up to date. The thermostat needs nothing from it.
func (t *Timed) Step(timer protocol.Millis) {
	t.mendStorage(timer)
	m := &t.memory
	if t.mode = protocol.ModeNormal; t.Plan() == nil && !t.overridden() {
		return
	}
	now := m.Passed
	if t.clock.known {
		t.passTime(timer)
		now = t.clock.now(timer).Minute()
	}
	switch plan := t.Plan(); {
	case t.overridden():
		t.mode = protocol.ModeOverride
	case plan != nil && plan.Caps.At(now) != protocol.Free:
		if t.mode = protocol.ModePlan; !m.Engaged {
			m.Engaged = true
			t.note(timer, protocol.Note{Kind: protocol.NoteHeld})
			t.save()
		}
		if t.clock.known && now >= plan.Hold.Until {
			t.noteRestart(timer)
		}
	}
}

// FillReport sets every field of r, with the latest reading.
func (t *Timed) FillReport(timer protocol.Millis, r *protocol.Report) {
	t.Follower.FillReport(timer, r)
	r.RunTime, r.Indoor, r.Setpoint = t.reading.RunTime, t.reading.Indoor, t.reading.Setpoint
}
