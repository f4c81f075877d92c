package owner

import (
	"time"

	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// One rule covers every time that may be wrong. While timeInDoubt, an owner books nothing, since a plan names absolute
// minutes and leaves out those that are taken to be over. All else is judged by commandTime, which errs early.

// TrustClock says whether this server is sure of the time. While it
// is not, the owner books nothing and tells no device the time, but still
// serves issued plans, and commits and measures what devices report.
func (o *Owner) TrustClock(trusted bool) {
	o.suspect = !trusted
	o.models.TrustClock(trusted)
}

// SetUnproven says how much of the time may not have passed. The owner drops no plan, and makes no settlement final, on that part's account.
func (o *Owner) SetUnproven(d protocol.Millis) {
	o.unproven = d
	o.book.SetUnproven(d)
}

// SetWary follows SetUnproven before each Tick, and says whether that part still waits for devices to speak for it.
func (o *Owner) SetWary(wary bool) {
	o.unwitnessed = wary && o.state.HasPlansAfter(o.now.Add(-o.unproven).Minute())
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

// SetTimeZone says when the homes' clocks change.
func (o *Owner) SetTimeZone(zone *time.Location) { o.models.SetTimeZone(zone) }

// redate corrects the dates that clocks which were ahead gave to releases, unenrolments and lost events, once the time is known.
func (o *Owner) redate() {
	checked := o.datesChecked
	if o.datesChecked = !o.timeInDoubt(); o.datesChecked && !checked && o.state.Misdated(o.now.Minute()) {
		o.propose(&shard.Redate{}, func(result *shard.Result) { o.datesChecked = o.datesChecked && result.Err == nil })
	}
}
