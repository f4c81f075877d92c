// Package coordinator drives the shards to do what the control state says: it delivers
// the desired state, has calls decided, and holds events to their promises.
//
// A Coordinator exists only on the control group's leader. All that it remembers is what is
// in flight, and how it steers each cut, which owners keep for the next one. The package has no I/O, clocks or goroutines.
package coordinator

import (
	"slices"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// These wait for machines, so they are measured on the host's timer, which a sped-up clock does not affect.
const (
	// RetryAfter is the pause after a shard was unavailable. Step need not be called more often.
	RetryAfter protocol.Millis = 25
	// lostAfter is when a request or proposal that has had no answer is repeated.
	lostAfter = 5 * protocol.Second
	// forgetAfter is when a request is no longer expected to be answered.
	forgetAfter = protocol.OneMinute
)

const sweepEvery = protocol.Hour

// busySweepEvery takes its place while an event is in force, so that servers which restart on clocks that are behind can tell.
const busySweepEvery = 2 * protocol.OneMinute

// Coordinator is the leader's side of the control group. It is not safe for concurrent use.
type Coordinator struct {
	state *control.State
	// now and timer are those of the call in progress.
	now   protocol.Instant
	timer protocol.Millis
	// These are as TrustClock and SetWary last said.
	suspect  bool
	wary     bool
	unproven protocol.Millis
	ages     control.Ages

	lines     [][control.Lanes]line // by shard, less one
	yields    map[control.YieldWanted]*question
	admission *admission
	// calling is the latest admission of a call, and shedIn has the shards of the sheds since.
	calling   *admission
	shedIn    []grid.Shard
	watch     watch
	importer  importer
	sharing   sharing
	emigrants []emigrants // that have yet to be traced
	// These are the timer readings from which a Sweep, a DateSuspensions, a Lag and a Redate may be proposed again.
	sweepAt, dateAt, lagAt, redateAt protocol.Millis

	// open holds the requests that may yet be answered, which have the ids from firstID to lastID.
	open            map[uint64]openRequest
	firstID, lastID uint64
	effects         Effects
}

type openRequest struct {
	sentAt protocol.Millis
	take   func(*owner.Reply)
}

// Effects is what a coordinator wants done. Any of it may be lost.
type Effects struct {
	// Proposals are for the control group's log.
	Proposals []*control.Command
	Requests  []Request
}

// Request is for the owner of a shard. Its reply, or an Unavailable one with its ID, goes to Coordinator.Reply.
type Request struct {
	Shard grid.Shard
	*owner.Request
}

// New returns the coordinator of a leader whose state holds every entry of earlier terms.
func New(state *control.State, ages control.Ages) *Coordinator {
	return &Coordinator{state: state, ages: ages, lines: make([][control.Lanes]line, len(state.Directory.Shards())), open: map[uint64]openRequest{}}
}

// Idle reports whether every event is decided and the shards are up to date. Step then has only to watch any cut, for which twice a minute is enough.
func (k *Coordinator) Idle() bool {
	return k.state.Pending() == nil && !k.state.Importing() && len(k.state.YieldsWanted()) == 0 && k.state.DeliveredThrough(k.state.Version())
}

// Step returns what there is to do. Call it after each Apply and each Reply, and
// every RetryAfter or so unless Idle. timer is any reading that never goes back.
func (k *Coordinator) Step(now protocol.Instant, timer protocol.Millis) Effects {
	k.now, k.timer = now, timer
	k.forget()
	k.dateSuspensions()
	k.redate()
	k.deliver()
	k.continueImport()
	k.askYields()
	k.admit()
	k.askBalances()
	k.shareBudgets()
	k.traceEmigrants()
	k.sweep()
	effects := k.effects
	k.effects = Effects{}
	return effects
}

// TrustClock says whether this server is sure of the time, and how much of that time may not have passed.
func (k *Coordinator) TrustClock(trusted bool, unproven protocol.Millis) {
	k.suspect, k.unproven = !trusted, unproven
}

// redate corrects the changes that were dated by clocks which have proved to be wrong.
func (k *Coordinator) redate() {
	if k.suspect || k.wary {
		return
	}
	lags := k.state.Lags(k.now, k.ages)
	if len(lags) > 0 && k.timer >= k.lagAt {
		k.lagAt = k.timer + lostAfter
		for _, lag := range lags {
			k.propose(lag)
		}
	}
	if len(lags) > 0 || k.timer < k.redateAt {
		return
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(append(k.state.Misdated(k.now), k.state.Undated()...)))) {
		k.redateAt = k.timer + lostAfter
		k.propose(&control.Redate{Event: id})
	}
}

// SetWary says whether plans may be in force, and no device has borne the time out.
func (k *Coordinator) SetWary(wary bool) { k.wary = wary }

// dateSuspensions waits for the devices' word, since a time that is ahead would leave a suspended cut standing.
func (k *Coordinator) dateSuspensions() {
	if k.state.SuspensionsUndated() && !k.suspect && !k.wary && k.timer >= k.dateAt {
		k.dateAt = k.timer + lostAfter
		k.propose(new(control.DateSuspensions))
	}
}

// sweep records the time, and has the state forget what is surely old.
func (k *Coordinator) sweep() {
	since, proven := k.now.Sub(k.state.Swept()), k.now.Add(-k.unproven).Sub(k.state.Passed())
	stale := max(since, -since, proven)
	if !k.suspect && (stale >= sweepEvery || stale >= busySweepEvery && k.state.Busy(k.now)) && k.timer >= k.sweepAt {
		k.sweepAt = k.timer + lostAfter
		k.propose(&control.Sweep{Unproven: k.unproven, Imports: k.state.ImportAges(k.ages), Sessions: k.state.SessionAges(k.ages)})
	}
}

// Reply takes a shard's answer to a Request from this coordinator. It does not read the state.
func (k *Coordinator) Reply(now protocol.Instant, timer protocol.Millis, reply *owner.Reply) {
	k.now, k.timer = now, timer
	if request, ok := k.open[reply.ID]; ok {
		delete(k.open, reply.ID)
		request.take(reply)
	}
}

// send makes a request. If it is answered, take gets the reply, and must not read the state.
func (k *Coordinator) send(to grid.Shard, request owner.Request, take func(*owner.Reply)) {
	k.lastID++
	request.ID, k.open[k.lastID] = k.lastID, openRequest{k.timer, take}
	k.effects.Requests = append(k.effects.Requests, Request{to, &request})
}

func (k *Coordinator) forget() {
	for ; k.firstID <= k.lastID; k.firstID++ {
		if request, ok := k.open[k.firstID]; ok && k.timer-request.sentAt < forgetAfter {
			return
		}
		delete(k.open, k.firstID)
	}
}

// question is a request that is repeated until it has an answer. The zero value is due.
type question struct{ dueAt protocol.Millis }

// ask sends a request if its question is due. take gets the reply to any repeat, unless the shard was unavailable.
func (k *Coordinator) ask(q *question, to grid.Shard, request owner.Request, take func(*owner.Reply)) {
	if k.timer < q.dueAt {
		return
	}
	q.dueAt = k.timer + lostAfter
	k.send(to, request, func(reply *owner.Reply) {
		if reply.Err != nil && reply.Err.Code == schema.Unavailable {
			q.dueAt = min(q.dueAt, k.timer+RetryAfter)
			return
		}
		q.dueAt = k.timer + lostAfter
		take(reply)
	})
}

func (k *Coordinator) propose(change control.Change) {
	k.effects.Proposals = append(k.effects.Proposals, &control.Command{At: k.now, Change: change})
}
