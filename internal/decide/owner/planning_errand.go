package owner

import (
	"sync/atomic"

	"northmere.example/rebound/protocol"
)

// No simulation runs while the owner is held. journal/planning-aside.md has the reasons.

// Rank says how pressing an errand is. A lower one goes first.
type Rank int32

// The ranks.
const (
	Emergency Rank = iota // answers a shed, which may come as every section carries out a cancel
	Safety                // carries out a cancel, an exclusion or a derating
	Trial                 // works out the question that comes before a cancel or a shortening
	Call                  // answers a call or an extension
	Wave                  // goes on with a change once devices have answered its last plans
	Routine               // keeps plans and expectations up to date
	Preview
)

// Errand is the planning of one section, done away from the owner. The host waits for a processor, and then calls
// Begin, Work and End in turn. Begin and End are inputs of the owner. Work shares nothing with it, and may run anywhere.
type Errand struct {
	owner *Owner
	rank  atomic.Int32
	// homes is as Homes gives it.
	homes int
	// begin takes the snapshot. It returns the work, or nil if there is none, and what to do with its result.
	begin      func(*Errand) (work, then func())
	work, then func()
	// wanted, if not nil, reports whether the result would still be of use. dropped, if not nil, takes the place of then if it is not.
	wanted  func() bool
	dropped func()
	// books is the section in which then may propose a booking, or nil.
	books *section

	pause            func(devices int) bool
	stopped          atomic.Bool
	returned, closed bool
}

// SetAside says who runs errands. Until it is called, each is run as it is made.
func (o *Owner) SetAside(aside func(*Errand)) { o.aside = aside }

func (o *Owner) runAtOnce(e *Errand) {
	e.Begin(o.now)
	e.Work(func(int) bool { return true })
	e.End(o.now)
}

// start hands an errand for the section to the host.
func (s *section) start(rank Rank, e *Errand) *Errand {
	o := s.owner
	for _, t := range s.members {
		e.homes += len(o.transformers[t].homes)
	}
	e.owner = o
	e.rank.Store(int32(rank))
	o.aside(e)
	return e
}

// Rank may fall while the errand waits or works. It is safe to call from anywhere.
func (e *Errand) Rank() Rank { return Rank(e.rank.Load()) }

// Homes counts those of its section, which says how long it may take.
func (e *Errand) Homes() int { return e.homes }

// Stopped reports whether the owner has no more use for the errand. It is safe to call from anywhere.
func (e *Errand) Stopped() bool { return e.stopped.Load() }

// Begin takes the snapshot, which is therefore fresh however long the errand has waited.
func (e *Errand) Begin(now protocol.Instant) {
	if e.owner.now = now; e.useful() {
		e.work, e.then = e.begin(e)
	}
}

// unwind is the panic that takes stopped work out of the planner, which so needs no way of its own to give up.
type unwind struct{}

// Work does the planning. It calls pause before each simulation of so many devices, and gives up if that returns false.
func (e *Errand) Work(pause func(devices int) (goOn bool)) {
	if e.work == nil {
		return
	}
	defer func() {
		if cause := recover(); cause != nil && cause != (unwind{}) {
			panic(cause)
		}
	}()
	e.pause = pause
	e.work()
}

func (e *Errand) simulating(devices int) {
	if e.Stopped() || !e.pause(devices) || e.Stopped() {
		e.stopped.Store(true)
		panic(unwind{})
	}
}

// End gives the result to the owner.
func (e *Errand) End(now protocol.Instant) {
	if e.owner.now, e.returned = now, true; e.books == nil {
		e.close()
	} else {
		e.books.collect()
	}
}

// open reports whether an errand has yet to be dealt with. It may be nil.
func (e *Errand) open() bool { return e != nil && !e.closed }

func (e *Errand) hasten(rank Rank) { e.rank.Store(int32(min(e.Rank(), rank))) }

// stop ends the work at its next simulation. That takes no time, and others may be waiting for it, so it goes first.
func (e *Errand) stop() {
	e.stopped.Store(true)
	e.hasten(Emergency)
}

// useful stops an errand that is no longer wanted, and reports whether it goes on.
func (e *Errand) useful() bool {
	if e.wanted != nil && !e.wanted() {
		e.stop()
	}
	return !e.Stopped()
}

func (e *Errand) close() {
	finish := e.then
	if !e.useful() {
		finish = e.dropped
	}
	if e.closed, e.work, e.then, e.dropped = true, nil, nil, nil; finish != nil {
		finish()
	}
}

// collect stops the section's errands that are of no more use, and books the result of one that has returned.
// It reports whether it closed any. An offer comes second, since its reservation would void the replanning.
func (s *section) collect() bool {
	free := !s.booking
	for _, e := range [...]*Errand{s.replanning, s.offering} {
		if !e.open() {
			continue
		}
		if useful := e.useful(); e.returned && (free || !useful) {
			e.close()
			return true
		}
		free = false
	}
	return false
}
