// Package account decides what a bridge asks of one account in a maker's cloud, and what it tells the dispatcher.
//
// Each thermostat's own rules are those of device.Timed. This package shares out the maker's allowance of requests among them
// (requests.go), and keeps a failure to the thermostats that it concerns (replies.go). It has no clock, network or goroutine. Its host:
//
//   - passes each downlink to Receive, and calls Tick at least once a second;
//   - sends each Request that Next returns, and passes what comes of it to Finish;
//   - lets no request or report leave until all that the thermostats' stores have been given is durable.
package account

import (
	"cmp"
	"hash/fnv"
	"slices"

	"northmere.example/rebound/device"
	"northmere.example/rebound/protocol"
)

// ReportEvery is the time between one thermostat's routine reports.
const ReportEvery = 10 * protocol.Second

// lateAnswer is the longest that the dispatcher is taken to need for an answer.
const lateAnswer = 5 * protocol.OneMinute

// Limits are what a maker allows.
type Limits struct {
	// PerMinute is the allowance of requests, and AtOnce the most that may be open.
	PerMinute float64
	AtOnce    int
	// Batch is the most thermostats that one request may look at.
	Batch int
	// SurveyEvery is how often the cloud may be asked which thermostats have changed.
	SurveyEvery protocol.Millis
}

// Member describes one of the account's thermostats.
type Member struct {
	Device string
	Varies bool
	Store  device.Store
	Memory device.Memory
	// Copied says that the memory is empty or a copy, so that another bridge may have done things which it lacks.
	Copied bool
}

// Config describes an account as its bridge starts, when the timer reads zero.
type Config struct {
	Limits
	Members []Member
	// Pace is as the account's last bridge had found it, or zero.
	Pace Pace
	// Runs is what the method of that name last returned to a bridge with these stores.
	Runs []device.Run
	// Epoch is the machine's time. Reports are numbered by it, so that those of two bridges interleave.
	Epoch protocol.Instant
	// Send takes a member's report, which is valid only during the call.
	Send func(member int, r *protocol.Report, urgent bool)
}

// Account is not safe for concurrent use.
type Account struct {
	config      Config
	thermostats []thermostat
	// turns counts the routine reports that have come due, in the order of the members.
	turns  int64
	report protocol.Report
	// began is the dispatcher's time when the timer read zero, or zero until it has told any.
	began protocol.Instant
	run   device.Run
	queues
	pace
	health
	histories
}

type thermostat struct {
	device.Timed
	member int
	// place is its own among the members, by lot. It is promised a write after those with lower places.
	place    int
	sequence uint64
	// asked has its last questions of the time. The answers to another bridge's come here too.
	asked [2]uint64
	// askAt is when it next asks, so as to be overheard.
	askAt protocol.Millis

	// historyAt is when its history may next be asked for.
	historyAt protocol.Millis

	// online is as its cloud last said. It needs a look while the revision that was surveyed is not the one that was read.
	online         bool
	surveyed, read string
	// doubted says that its driver waits for the dispatcher's word on it.
	doubted bool
	// busy says that an open request concerns it.
	busy bool
	waiting
	trouble
}

// New starts an account.
func New(config Config) *Account {
	a := &Account{config: config, thermostats: make([]thermostat, len(config.Members))}
	a.gap, a.changes.of = a.leastGap(), a.thermostats
	if p := config.Pace; p.PerMinute == config.PerMinute {
		a.gap, a.sureGap, a.latency = max(a.gap, p.Gap), p.SureGap, p.Latency
	}
	lots := make([]uint64, len(config.Members))
	for i, m := range config.Members {
		timed, _ := device.NewTimed(m.Varies, device.Boot{Tick: ReportEvery, Store: m.Store, Memory: m.Memory}) // it has a tick and a store
		a.thermostats[i] = thermostat{Timed: timed, member: i, waiting: waiting{position: notQueued}}
		if m.Copied {
			a.thermostats[i].Copied()
		} else {
			a.thermostats[i].Follows(config.Runs)
		}
		lots[i] = lot(m.Device)<<32 | uint64(i)
	}
	slices.Sort(lots)
	for place, lot := range lots {
		a.thermostats[uint32(lot)].place = place
	}
	a.config.Members = nil
	return a
}

// lot spreads neighbours, whose ids are often alike, through the queue.
func lot(id string) uint64 {
	const goldenStep = 0x9E3779B97F4A7C15
	h := fnv.New64a()
	h.Write([]byte(id))
	return h.Sum64() * goldenStep >> 32
}

// Receive takes a member's downlink.
func (a *Account) Receive(timer protocol.Millis, member int, d protocol.Downlink) {
	t := &a.thermostats[member]
	if !slices.Contains(t.asked[:], d.TimeEcho) {
		// Questions count milliseconds, so a late answer to one of its own is a little below the last.
		if d.TimeEcho != 0 && t.asked[0]-d.TimeEcho > uint64(lateAnswer) {
			t.Rival(timer)
		}
		d.Time, d.TimeEcho = 0, 0
	}
	if t.Receive(timer, &d) {
		a.send(timer, t, true)
	}
	if now := t.Now(timer); d.Time != 0 && now != 0 {
		a.began, a.run.From, t.doubted = now.Add(-timer), cmp.Or(a.run.From, now.Add(-ReportEvery)), false
	}
	a.review(timer, t)
}

// CannotSave says that the thermostats' stores are no longer durable. None of them is promised from then on, and holds are still taken away.
func (a *Account) CannotSave() { a.unsaved = true }

// Began returns the dispatcher's time at which the timer read zero. It is zero until the dispatcher has told the time.
func (a *Account) Began() protocol.Instant { return a.began }

// Runs returns this bridge's run and the few before it, if they must be stored anew with the thermostats' stores. Its end is kept a little ahead of every report.
func (a *Account) Runs(timer protocol.Millis) (_ []device.Run, changed bool) {
	const kept = 4
	if a.began == 0 || a.began.Add(timer+ReportEvery) <= a.run.Until {
		return nil, false
	}
	a.run.Until = a.began.Add(timer + 2*ReportEvery)
	return append([]device.Run{a.run}, a.config.Runs[:min(kept, len(a.config.Runs))]...), true
}

// Tick makes the routine reports that have come due. A thermostat that is out of touch makes none, so that it counts as silent.
func (a *Account) Tick(timer protocol.Millis) {
	count := int64(len(a.thermostats))
	due := int64(timer) * count / int64(ReportEvery)
	for a.turns = max(a.turns, due-count); a.turns < due; a.turns++ {
		t := &a.thermostats[a.turns%count]
		if t.Step(timer); t.online || t.doubted || a.faultOf(timer, t) != 0 {
			a.send(timer, t, false)
		}
		a.review(timer, t)
	}
}

func (a *Account) send(timer protocol.Millis, t *thermostat, urgent bool) {
	const perMillisecond = 16
	r := &a.report
	if *r = (protocol.Report{}); t.doubted || t.Replacing() && timer >= t.askAt {
		t.AskTime(timer)
		t.askAt = timer + device.AskWhileReplacing
	}
	t.FillReport(timer, r)
	t.sequence = max(t.sequence+1, perMillisecond*uint64(a.config.Epoch.Add(timer)))
	if r.Sequence, r.Leeway.Notice = t.sequence, a.notice(timer, t.place); r.AskTime != 0 && r.AskTime != t.asked[0] {
		t.asked = [2]uint64{r.AskTime, t.asked[0]}
	}
	if r.Fault == 0 {
		r.Fault = a.faultOf(timer, t)
	}
	if r.Fault == 0 && t.doubted && !t.online {
		r.Fault = protocol.FaultCloudQuiet
	}
	a.config.Send(t.member, r, urgent || r.AskTime != 0 || len(r.Notes) > 0)
}

// Census counts an account's thermostats.
type Census struct {
	Online, Faulty int
	// Unanswered have a plan that is neither acknowledged nor declined, and Queued wait for a write or a removal.
	Unanswered, Queued int
	// Notice is the longest that any is told to expect.
	Notice protocol.Minute
}

// Census takes one.
func (a *Account) Census(timer protocol.Millis) Census {
	c := Census{Queued: a.changes.Len(), Notice: a.notice(timer, len(a.thermostats))}
	for i := range a.thermostats {
		t := &a.thermostats[i]
		if a.faultOf(timer, t) != 0 {
			c.Faulty++
		} else if t.online {
			c.Online++
		}
		if t.Writing() != nil {
			c.Unanswered++
		}
	}
	return c
}
