// Package owner makes a shard's decisions. An Owner exists only on the shard's
// leader, and only for one term. It reads the replicated state and never writes
// it: whatever must last, it proposes as a command, and acts on only once that
// is applied. So it follows one order everywhere: reserve, commit, then send.
//
// All else that it holds is soft: telemetry, timers and open requests. The next
// owner starts from the state alone, inherits every reservation, and resends
// every plan that is not yet acknowledged.
//
// The package has no clock, I/O or goroutine. Its host, on the goroutine that applies the log:
//
//   - calls Inherit and New once every entry of earlier terms is applied;
//   - passes in each Report, Meter reading and Request, and the result of each Apply;
//   - calls Tick after each batch of inputs and at least once a second;
//   - carries out what Take returns, and proposes the commands in order;
//   - runs each Errand that it is handed, side by side with the owner and with other errands;
//   - drops the Owner when the term ends, and fails its open requests.
//
// Its work has five parts. Each has the files that begin with its name, and its own fields of Owner and section:
//
//   - call answers calls, previews and revisions with what each section can promise;
//   - planning gives the planner its turns, and withdraws what may no longer be held;
//   - booking turns their plans into bookings, and is the only way by which a plan reaches the log;
//   - delivery sends committed plans, and takes devices' reports;
//   - measuring learns from readings, saves the models, and works out reports and settlements.
package owner

import (
	"errors"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/decide/views"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// Owner is the leader's side of one shard. It is not safe for concurrent use.
type Owner struct {
	state   *shard.State
	epoch   uint64
	started protocol.Instant
	now     protocol.Instant // of the call in progress
	// secondAt is when it last did the work of each second.
	secondAt protocol.Instant

	transformers []transformer
	sections     []*section
	// active lists the admitted events whose cut or plans have yet to end, and recent those of the last days.
	active, recent []*shard.Event

	ownerClock
	ownerCalls
	ownerPlanning
	ownerNews
	ownerBooking
	ownerDelivery
	ownerMeasuring

	proposals []proposal // in flight, in order
	proposed  uint64
	views     *views.Reader

	effects, taken Effects
	stats          Stats
}

// Effects is what the host must do.
type Effects struct {
	Proposals []*shard.Command
	Downlinks []Downlink
	Replies   []Reply
	// Loans are for every server, this one too, to pass to Inherit. They may be dropped.
	Loans []*Loan
	// BookedPeaks describes each new peak that bookings would make on a feeder, and begins with its percentage. It is a fault of the planner, to be logged.
	BookedPeaks []string
}

// Downlink is a message for one device. It may be dropped without harm.
type Downlink struct {
	Slot grid.Slot
	protocol.Downlink
}

// Stats counts what an owner has done since it took over.
type Stats struct {
	Reports, PlansSent uint64
	// BookingsRefused were refused on apply.
	BookingsRefused uint64
}

// proposal is a command in flight, and what to do when its fate is known.
type proposal struct {
	number uint64
	done   func(*shard.Result)
}

var errDropped = errors.New("the log did not take the command")

// New takes over a shard in the given epoch.
func New(state *shard.State, epoch uint64, now protocol.Instant, from Inheritance) *Owner {
	o := &Owner{state: state, epoch: epoch, proposed: state.Lease.Number, started: now, now: now}
	o.sweptAt, o.models = now.Add(firstHearing-sweepEvery), forecast.New()
	o.unlogged = max(0, now.Sub(state.Clock))
	o.book, o.reportGap = settle.New(o.models, roll{o}), max(state.ReportGap, usualReportGap)
	o.views = views.New(state, o.models, viewed{o})
	o.aside = o.runAtOnce
	o.setWeather()
	all := shard.Result{Transformers: make([]int32, len(state.Transformers)), Devices: make([]grid.Slot, len(state.Devices))}
	for i := range all.Transformers {
		all.Transformers[i] = int32(i)
	}
	for i := range state.Homes {
		all.Homes = append(all.Homes, int32(i))
	}
	for i := range all.Devices {
		all.Devices[i] = grid.Slot(i)
	}
	o.followFleet(&all)
	o.followDevices(all.Devices)
	o.restoreLearning(from)
	o.recallReadings()
	o.noteAbsentees()
	o.reportsSaved = slices.ContainsFunc(all.Devices, func(slot grid.Slot) bool { return o.models.Latest(slot).Heard != 0 })
	o.followEvents()
	o.listAll()
	return o
}

// Proposing reports whether any command is in flight. If none is, a new Owner can take this one's place within the epoch.
func (o *Owner) Proposing() bool { return len(o.proposals) > 0 }

// Stats returns the owner's counters.
func (o *Owner) Stats() Stats { return o.stats }

// Take returns the effects since the last call. Their slices are valid until the next.
func (o *Owner) Take() Effects {
	spare := o.taken
	clear(spare.Proposals)
	clear(spare.Downlinks)
	clear(spare.Replies)
	o.taken, o.effects = o.effects, Effects{Proposals: spare.Proposals[:0], Downlinks: spare.Downlinks[:0], Replies: spare.Replies[:0]}
	return o.taken
}

// Meter takes a transformer's reading. Readings for other shards are ignored.
func (o *Owner) Meter(now protocol.Instant, reading grid.MeterReading) {
	o.models.ObserveMeter(now, reading)
	o.watchLimit(reading)
	o.noteLateReading(reading)
}

// Tick does what is due, but books at most one section, so that one booking
// replicates while the next is made. It reports whether more is due now.
// Withdrawals come first, then calls, then replanning, and previews last. A call that has waited long enough goes before them all.
func (o *Owner) Tick(now protocol.Instant) (more bool) {
	o.now = now
	o.postMail()
	if o.elapsed(o.secondAt, protocol.Second) || o.awaitsDates && !o.state.CutsUndated() {
		o.secondAt = now
		o.resend()
		o.reviewBacklog()
		o.dropOldQuotes()
		o.upkeep()
	}
	return slices.ContainsFunc(o.sections, (*section).collect) || o.callOverdue() && o.advance(&o.jobs) ||
		o.reconcile() || o.advance(&o.jobs) || o.replan() || o.advance(&o.previews)
}

// elapsed reports whether d has passed since t. If the clock has been set back by that much, so it has.
func (o *Owner) elapsed(t protocol.Instant, d protocol.Millis) bool {
	return max(o.now.Sub(t), t.Sub(o.now)) >= d
}

// propose puts a change to the log. Done, if not nil, is called once with the result, whether or not it took effect.
func (o *Owner) propose(change shard.Change, done func(*shard.Result)) *shard.Command {
	o.proposed++
	command := &shard.Command{Epoch: o.epoch, Number: o.proposed, At: o.commandTime(), Change: change}
	if command.At != o.now {
		command.ByClocks = o.now
	}
	command.Undated = o.undatedAt()
	o.effects.Proposals = append(o.effects.Proposals, command)
	o.proposals = append(o.proposals, proposal{o.proposed, done})
	return command
}

// Applied takes the result of each command, straight after Apply.
func (o *Owner) Applied(now protocol.Instant, result *shard.Result) {
	o.now = now
	if _, assigns := result.Command.Change.(*shard.Assign); result.Err == nil && !assigns {
		o.follow(result)
	}
	if result.Command.Epoch != o.epoch {
		return
	}
	// The log keeps the order of proposals, so any earlier one still in flight is lost.
	for len(o.proposals) > 0 && o.proposals[0].number < result.Command.Number {
		o.conclude(o.proposals[0].number, &shard.Result{Err: errDropped})
	}
	o.conclude(result.Command.Number, result)
}

// Dropped says that the log refused a proposal, which will never be applied.
func (o *Owner) Dropped(now protocol.Instant, command *shard.Command) {
	o.now = now
	if command.Epoch == o.epoch {
		o.conclude(command.Number, &shard.Result{Err: errDropped})
	}
}

func (o *Owner) conclude(number uint64, result *shard.Result) {
	for i, p := range o.proposals {
		if p.number == number {
			o.proposals = append(o.proposals[:i], o.proposals[i+1:]...)
			if p.done != nil {
				p.done(result)
			}
			return
		}
	}
}
