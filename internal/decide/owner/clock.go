package owner

import (
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// ownerClock is the part of an Owner that knows how far its time can be trusted.
type ownerClock struct {
	suspect bool // the host doubts its clock
	timers  Timers
	// dating means that a Date is on its way.
	dating bool
	// unproven is how much of now may not have passed.
	unproven protocol.Millis
	// unwitnessed means that no device, in any shard, has spoken for that part, and that plans may be in force here.
	unwitnessed bool
	// unlogged is how far the time was beyond the log's when this owner took over.
	unlogged protocol.Millis
	// datesChecked means that the dates that redate corrects have been checked since the time was last in doubt.
	datesChecked bool
	// witnesses is how many more of this minute's reports bear a doubted clock out than contradict it.
	witnesses int
}

// One rule covers every time that may be wrong. While timeInDoubt, an owner books nothing, since a plan names absolute
// minutes and leaves out those that are taken to be over. All else is judged by commandTime, which errs early.

// TrustClock says whether this server is sure of the time. While it
// is not, the owner books nothing and tells no device the time, but still
// serves issued plans, and commits and measures what devices report.
func (o *Owner) TrustClock(trusted bool) {
	o.setDoubt(!trusted, o.unwitnessed)
	o.models.TrustClock(trusted)
}

// SetUnproven says how much of the time may not have passed. The owner drops no plan, and makes no settlement final, on that part's account.
func (o *Owner) SetUnproven(d protocol.Millis) {
	o.unproven = d
	o.book.SetUnproven(d)
}

// SetWary follows SetUnproven before each Tick, and says whether that part still waits for devices to speak for it.
func (o *Owner) SetWary(wary bool) {
	o.setDoubt(o.suspect, wary && o.state.HasPlansAfter(o.now.Add(-o.unproven).Minute()))
}

// setDoubt looks at every transformer again as doubt begins, since plans that seemed to be over may not be.
func (o *Owner) setDoubt(suspect, unwitnessed bool) {
	before := o.timeInDoubt()
	if o.suspect, o.unwitnessed = suspect, unwitnessed; o.timeInDoubt() && !before {
		o.listAll()
	}
}

func (o *Owner) timeInDoubt() bool { return o.suspect || o.unwitnessed }

// commandTime makes no minute pass on the word of a doubtful clock. It goes on from the last command's time, unless that was dated by a wrong one.
func (o *Owner) commandTime() protocol.Instant {
	if !o.timeInDoubt() || o.state.Clock == 0 {
		return o.now
	}
	at := o.state.Clock
	if o.unwitnessed { // the timers are in no doubt
		at = o.now.Add(-min(o.unlogged, o.unproven))
	}
	return min(at, o.now, o.now.Add(protocol.Hour-o.unproven))
}

// AwaitsLift reports whether a device of a medical or released home has yet to adopt the plan that frees it.
func (o *Owner) AwaitsLift(slot grid.Slot) bool {
	if int(slot) >= len(o.contacts) || o.contacts[slot].offered == nil || o.contacts[slot].offered.End() != 0 {
		return false
	}
	return o.state.Medical(slot) || o.state.Devices[slot].ReleasedUntil > o.commandTime().Minute()
}

// SetTimeZone says when the homes' clocks change.
func (o *Owner) SetTimeZone(zone *time.Location) { o.models.SetTimeZone(zone) }

// Timers is what the host knows of the servers' monotonic timers.
type Timers interface {
	// Timer reads this server's.
	Timer() shard.Timer
	// Age returns how long ago one had a reading. If that has been lost, it is the least that it can be.
	Age(shard.Timer) protocol.Millis
}

// SetTimers lets the owner leave commands undated while the time is in doubt.
func (o *Owner) SetTimers(timers Timers) { o.timers = timers }

// undatedAt returns what a command is to be dated by later, or nil if its own time will do.
func (o *Owner) undatedAt() *shard.Timer {
	if !o.timeInDoubt() || o.timers == nil {
		return nil
	}
	return new(o.timers.Timer())
}

// date gives undated releases and unenrolments their dates. Where a timer has been lost, they err late, in the resident's favour.
func (o *Owner) date() {
	if o.timeInDoubt() || o.dating {
		return
	}
	date := new(shard.Date)
	for _, made := range o.state.Undated {
		date.Dates = append(date.Dates, shard.Dated{Made: made, At: o.now.Add(-o.timers.Age(made))})
	}
	o.dating = true
	o.propose(date, func(*shard.Result) { o.dating = false })
}

// redate corrects the dates that clocks which were ahead gave to releases, unenrolments and lost events, once the time is known.
func (o *Owner) redate() {
	if len(o.state.Undated) > 0 && o.timers != nil {
		o.date()
		return
	}
	checked := o.datesChecked
	if o.datesChecked = !o.timeInDoubt(); o.datesChecked && !checked && o.state.Misdated(o.now.Minute()) {
		o.propose(&shard.Redate{}, func(result *shard.Result) { o.datesChecked = o.datesChecked && result.Err == nil })
	}
}
