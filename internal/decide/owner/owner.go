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
package owner

import (
	"errors"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/reconcile"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/decide/views"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// Owner is the leader's side of one shard. It is not safe for concurrent use.
type Owner struct {
	state   *shard.State
	epoch   uint64
	started protocol.Instant
	now     protocol.Instant // of the call in progress
	suspect bool             // the host doubts its clock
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
	// relearning means that it is saving the imports that a wrong time left behind.
	relearning bool
	// witnesses is how many more of this minute's reports bear a doubted clock out than contradict it.
	witnesses int

	contacts     []contact // by slot
	transformers []transformer
	sections     []*section
	models       *forecast.Models
	book         *settle.Book
	// active lists the admitted events whose cut or plans have yet to end, and recent those of the last days.
	active, recent []*shard.Event

	// backlog lists the transformers on which some change may not be in force.
	backlog []int32
	// level is the one at which every transformer was last looked at for that.
	level      wire.Level
	reviewedIn protocol.Minute
	reconciler reconcile.Reconciler

	ahead generationsAhead
	mail  mailbag
	// Previews wait apart from other jobs, and come after all else.
	jobs, previews []*job
	aside          func(*Errand)
	expecting      *Errand
	bookkeeper     ledger.Bookkeeper
	proposals      []proposal // in flight, in order
	proposed       uint64
	views          *views.Reader
	draft          ledger.Draft
	filing         filing

	// forecasts counts the weather and histories that it has been given.
	forecasts int

	// reportGap is the usual time between a device's reports.
	reportGap protocol.Millis
	// reportsSaved says that the saved models have heard from some device.
	reportsSaved bool

	// absencesAt is when it last compared who is unavailable with what the state says.
	absencesAt protocol.Instant

	// calledAt is when it was last at work on a call, or a wide cancel.
	calledAt protocol.Instant

	secondAt, learnedAt, sweptAt protocol.Instant
	minute                       protocol.Minute
	// awaitsDates means that the minute was not measured, since cuts were undated.
	awaitsDates bool
	// modelsLost is why saved models could not be read, if they could not.
	modelsLost error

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

// New takes over a shard in the given term.
func New(state *shard.State, term uint64, now protocol.Instant, from Inheritance) *Owner {
	o := &Owner{state: state, epoch: term, started: now, now: now, sweptAt: now.Add(firstHearing - sweepEvery), models: forecast.New()}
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

// Proposing reports whether any command is in flight. If none is, a new Owner can take this one's place within the term.
func (o *Owner) Proposing() bool { return len(o.proposals) > 0 }

// Stats returns the owner's counters.
func (o *Owner) Stats() Stats { return o.stats }

// Take returns the effects since the last call. Their slices are valid until the next.
func (o *Owner) Take() Effects {
	spare := o.taken
	clear(spare.Proposals)
	clear(spare.Downlinks)
	clear(spare.Replies)
	o.taken, o.effects = o.effects, Effects{spare.Proposals[:0], spare.Downlinks[:0], spare.Replies[:0], nil}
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
// Withdrawals come first, then calls, then replanning, and previews last.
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
	return slices.ContainsFunc(o.sections, (*section).collect) || o.reconcile() || o.advance(&o.jobs) || o.replan() || o.advance(&o.previews)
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
	if result.Err == nil {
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
