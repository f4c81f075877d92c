package device

import (
	"cmp"

	"northmere.example/rebound/protocol"
)

// Timed follows plans on behalf of a thermostat that stores timed holds, and is reached through its maker's cloud.
//
// A maker knows no versions, a write can take minutes or be lost, and a second bridge may be writing to the same thermostat.
// So the thermostat is the only record that all share, and every rule goes by what it shows:
//
//   - Each hold is written under its plan's version. The newest that the thermostat shows wins, and only then are older ones removed.
//   - A write begins only while the dispatcher still offers its plan, and only if it can land before the plan's adopt-by time.
//   - A plan is answered only once no write, by any bridge, can still change the answer. The dispatcher charges for all of them meanwhile.
//   - A hold is seen, seen gone or unknown. An override needs evidence (timedsight.go), and a record that the dispatcher bears out (timedword.go).
//
// journal/the-bridge.md has the argument. Its host:
//
//   - passes each downlink to Receive, and calls Step at least once every Boot.Tick;
//   - runs the errand that Next returns, after passing it to Begin;
//   - passes what the thermostat shows to See, and each reading to Read;
//   - if its cloud keeps a history, passes what WantsHistory names to Recall.
type Timed struct {
	Follower
	reading Reading
	watch
	// offeredUntil is the timer until which the dispatcher is taken to offer the plan that is being written.
	offeredUntil protocol.Millis
	// early is the newest plan that came before the time was known.
	early *protocol.Plan
	// overtaken is the last plan that a newer one replaced before it was answered.
	overtaken *protocol.Plan
}

const (
	// Fresh is how long a write may rest on a view of the thermostat, or on the dispatcher's offer of its plan.
	Fresh = protocol.OneMinute
	// writeTime is protocol.WriteTime, and settleTime the longest from the last cause for a write until it has landed.
	writeTime  = protocol.Millis(protocol.WriteTime) * protocol.OneMinute
	settleTime = Fresh + writeTime
	// overlap is how long an older hold is left beside a newer. That is longer than between two looks for a write, so one that goes sooner was dismissed.
	overlap = 3 * protocol.OneMinute
	// AskWhileReplacing is how often a host that may have a twin calls AskTime while Replacing holds. The twin overhears the answer, and calls Rival.
	AskWhileReplacing = protocol.OneMinute
)

// Writing is what must be remembered of the plans that a Timed thermostat has yet to answer.
type Writing struct {
	// Plan is the newest of them, and Arrived when it came.
	Plan    *protocol.Plan   `json:"plan"`
	Arrived protocol.Instant `json:"arrived"`
	// FirstEnd and LastEnd bound the ends of their holds, and are zero if they have none. Frees says that one of them has none.
	FirstEnd protocol.Minute `json:"first_end,omitempty"`
	LastEnd  protocol.Minute `json:"last_end,omitempty"`
	Frees    bool            `json:"frees,omitempty"`
	// FreeIn is the newest that has none, or zero. TookBack says that the acknowledged hold has since been seen gone before its end.
	FreeIn   protocol.Version `json:"free_in,omitempty"`
	TookBack bool             `json:"took_back,omitempty"`
	// Contested says that a write for an older plan may be on its way, and Missed that some older plan was never seen here.
	Contested bool `json:"contested,omitempty"`
	Missed    bool `json:"missed,omitempty"`
	// Shared says that another bridge may have acted on them, and Writes counts the writes that this one may have sent.
	Shared bool `json:"shared,omitempty"`
	Writes int  `json:"writes,omitempty"`
	// AcceptedAt is when the cloud accepted a write for Plan. It is zero if it has not, or if that has been seen to be lost.
	AcceptedAt protocol.Instant `json:"accepted_at,omitempty"`
	// Shown says that the hold of Plan has been seen, and Alone that no other was left then.
	Shown bool `json:"shown,omitempty"`
	Alone bool `json:"alone,omitempty"`
	// OpenUntil is when the last write from here will have landed or been lost, unless it has been seen to land.
	OpenUntil protocol.Instant `json:"open_until,omitempty"`
}

// Reading is what a thermostat has measured.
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
	t := Timed{Follower: follower}
	if !t.memory.Sight.Kept {
		t.expectHeld()
	}
	return t, err
}

// Receive is Follower.Receive.
func (t *Timed) Receive(timer protocol.Millis, d *protocol.Downlink) (reportNow bool) {
	rest := *d
	if p := d.Plan; p != nil && p.Version <= t.memory.Unconfirmed && p.Version > t.memory.Held {
		rest.Plan = nil
	} else if p != nil && p.Version > t.answered() && !t.memory.Lost {
		if rest.Plan = nil; t.early == nil || p.Version >= t.early.Version {
			t.early, reportNow = p, t.clock.hurry()
		}
		if p.Version >= max(t.newestKnown(), t.early.Version) {
			t.offeredUntil = timer + Fresh
		}
	}
	reportNow = t.Follower.Receive(timer, &rest) || reportNow
	reportNow = t.hear(timer, d) || reportNow
	known := t.newestKnown()
	if t.early != nil && t.clock.settled() {
		t.take(timer, t.early)
		t.early = nil
	}
	t.allowForStandby(timer, t.newestKnown() > known)
	t.catchUp(timer)
	return t.judge(timer) || reportNow
}

// answered returns the newest version that needs nothing more.
func (t *Timed) answered() protocol.Version {
	return max(t.memory.Held, t.memory.Declined, t.memory.Unconfirmed)
}

// newestKnown returns the highest version that has been stored, whether or not it is answered.
func (t *Timed) newestKnown() protocol.Version {
	if plan := t.Writing(); plan != nil {
		return plan.Version
	}
	return t.answered()
}

// take makes a plan the one to be written, unless a newer one is known.
func (t *Timed) take(timer protocol.Millis, plan *protocol.Plan) {
	next, known := t.memory, t.newestKnown()
	w, was := &next.Writing, t.Writing()
	if was != nil && plan.Version == known && inferred(was) && !inferred(plan) {
		w.Plan = plan
		t.commit(timer, &next)
	}
	if plan.Version <= known {
		return
	}
	_, now := t.clock.bounds(timer)
	old := t.Hold()
	shared := next.Sight.Copied || timer < t.rivalUntil || inferred(plan)
	// A restore begins a new generation. What the lost one issued after known can have been written only by another bridge.
	follows := plan.Version == known+1 || uint32(plan.Version) == 1 && (known == 0 || !shared)
	w.Missed, w.Shared, w.Shown, w.Alone, w.AcceptedAt = w.Missed || !follows, w.Shared || shared, false, false, 0
	w.Contested = w.Missed || was != nil || old.Until+protocol.EarlyRise >= now.Minute() && old.Sets() != plan.Hold.Sets()
	if end := plan.Hold.Until; end != 0 {
		w.FirstEnd, w.LastEnd = min(cmp.Or(w.FirstEnd, end), end), max(w.LastEnd, end)
	} else if followable(plan) {
		w.FreeIn = plan.Version
	}
	if w.Plan, w.Arrived, w.Frees = plan, now, w.Frees || !plan.Hold.Any(); t.commit(timer, &next) {
		t.overtaken, t.progress = was, progress{}
	}
}

// followable reports whether a plan has a hold, or frees the thermostat.
func followable(p *protocol.Plan) bool { return (p.Hold.Any() || len(p.Caps) == 0) && p.Pickup == nil }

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

// Hold returns that of the plan which it has acknowledged.
func (t *Timed) Hold() protocol.Hold {
	if t.memory.Plan == nil {
		return protocol.Hold{}
	}
	return t.memory.Plan.Hold
}

// Writing returns the newest plan that is not yet answered, or nil.
func (t *Timed) Writing() *protocol.Plan { return t.memory.Writing.Plan }

// Replacing reports whether it may be taking a hold away for a plan that is not yet answered.
func (t *Timed) Replacing() bool { return t.Writing() != nil && t.memory.Writing.Contested }

// AskTime has its reports ask the time until that is answered. The answer says what has been acknowledged.
func (t *Timed) AskTime(timer protocol.Millis) { t.clock.nextAsk = min(t.clock.nextAsk, timer) }

// Read takes a reading and reports true, unless it has had a later one.
func (t *Timed) Read(r Reading) bool {
	if r.At <= t.reading.At {
		return false
	}
	t.reading = r
	return true
}

// ReadAt returns the time of its latest reading, or zero.
func (t *Timed) ReadAt() protocol.Instant { return t.reading.At }

// Overridden notes that the resident ended the hold some time ago, and reports whether that is news.
// No new hold is written until the given minute, or the end of the plan if that is later.
func (t *Timed) Overridden(timer, ago protocol.Millis, until protocol.Minute) bool {
	t.memory.Withdrawn = max(t.memory.Withdrawn, t.newestKnown())
	return t.Override(timer-ago, until)
}

// Step brings the mode and the notes up to date. The thermostat needs nothing from it.
func (t *Timed) Step(timer protocol.Millis) {
	t.mendStorage(timer)
	m := &t.memory
	t.tell(timer)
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
		if t.mode = protocol.ModePlan; !m.Engaged && t.clock.known {
			m.Engaged = true
			t.note(timer, protocol.Note{Kind: protocol.NoteHeld})
			t.save()
		}
		if t.clock.known && now >= plan.Hold.Until {
			t.noteRestart(timer)
		}
	}
}

// FillReport sets every field of r but Leeway.Notice, with the latest reading.
func (t *Timed) FillReport(timer protocol.Millis, r *protocol.Report) {
	if t.missing() {
		t.AskTime(timer)
	}
	if t.Follower.FillReport(timer, r); r.Plan != nil && inferred(r.Plan) {
		r.Plan = nil // it would understate the restart
	}
	// The thermostat has kept its clock. Servers that have all restarted may need that to confirm their own.
	if r.At == 0 && t.cloudBegan != 0 {
		r.At = t.cloudBegan.Add(timer)
	}
	r.RunTime, r.Indoor, r.Setpoint, r.Leeway.Lowest = t.reading.RunTime, t.reading.Indoor, t.reading.Setpoint, max(t.view.Lowest, 0)
}
