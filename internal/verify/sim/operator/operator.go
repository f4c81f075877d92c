// Package operator plays the control room in a simulated run. It makes the
// timeline's calls and changes, retries them, watches the reduction reports,
// and writes down all that it asked and was told, for the judge.
//
// It is plain blocking code. A live run gives it goroutines and real clients,
// and a virtual run gives it coroutines, so both modes behave alike.
package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	retryPause = protocol.Second / 4
	// Name is the operator for steps and readings that name none.
	Name = "operator"
)

// Client is the part of the operator API that a timeline uses. *client.Client is one.
type Client interface {
	Call(ctx context.Context, call schema.Call) (schema.Event, error)
	CallSeries(ctx context.Context, series schema.Series) (schema.SeriesResult, error)
	Change(ctx context.Context, id protocol.EventID, change schema.ChangeRequest) (schema.ChangeResult, error)
	Events(ctx context.Context) ([]schema.Event, error)
	Reduction(ctx context.Context, id protocol.EventID, query schema.ReductionQuery) (schema.Reduction, error)
	Protect(ctx context.Context, order schema.Protect) (schema.Protection, error)
	Derate(ctx context.Context, transformer string, derate schema.Derate) error
	MoveHome(ctx context.Context, home string, move schema.Move) error
	UnenrolHome(ctx context.Context, home string) error
	Shed(ctx context.Context, transformer string, shed schema.Shed) (schema.Event, error)
	SetFreeze(ctx context.Context, freeze schema.Freeze) error
	SetProgramme(ctx context.Context, programme schema.Programme) error
	OptOut(ctx context.Context, home string, optOut schema.OptOut) error
	SetMedical(ctx context.Context, home string, medical bool) error
	ReleaseHome(ctx context.Context, home string, release schema.Release) error
}

// Host is the mode that a run is in.
type Host interface {
	// Now reads the simulated time.
	Now() protocol.Instant
	// Sleep waits for d of simulated time. It returns false, at once, if the run is over.
	Sleep(d protocol.Millis) bool
	// Go runs f alongside its caller.
	Go(f func())
	// Client returns a client that has the named operator's credential. For via "any" it may try
	// every server; for "other", "minority" or "majority" it must try only a server of that kind.
	Client(operator, via string) Client
	// Called says that c is about to make, or has just made, a call or a change, so that the host can tell which server took the last.
	Called(c Client)
}

// Operator is safe for concurrent use.
type Operator struct {
	world *world.World
	host  Host

	mu        sync.Mutex
	exchanges []*judge.Exchange // in the order asked
	polls     []judge.Poll
	notRun    []string
	events    map[string]*event // by the scenario's names
}

// event is what the operator has been told of one event.
type event struct {
	name       string
	id         protocol.EventID
	calls      int // still unanswered
	start, end protocol.Minute
}

// New returns an operator who has done nothing yet.
func New(w *world.World, host Host) *Operator {
	return &Operator{world: w, host: host, events: map[string]*event{}}
}

// Perform carries out a timeline step whose target is scenario.OnEvents or
// scenario.OnFleet, and returns once it has been answered or the run is over.
func (o *Operator) Perform(ctx context.Context, index int) {
	switch step := &o.world.Timeline[index]; step.Do {
	case scenario.CallEvent:
		if step.Replaces != "" {
			o.amend(ctx, index)
		} else {
			o.call(ctx, o.world.Together(index))
		}
	case scenario.Protect:
		o.protect(ctx, index)
	case scenario.ShedTransformer:
		o.shed(ctx, index)
	case scenario.FreezeDispatch:
		o.freeze(ctx, index)
	case scenario.SetProgramme:
		o.setProgramme(ctx, index)
	case scenario.ExtendEvent, scenario.CancelEvent:
		o.change(ctx, index)
	case scenario.RetargetEvent:
		o.retarget(ctx, index)
	default:
		o.changeFleet(ctx, index)
	}
}

// Skip lists a step as not run.
func (o *Operator) Skip(index int, reason string) {
	step := &o.world.Timeline[index]
	o.locked(func() { o.notRun = append(o.notRun, fmt.Sprintf("line %d, %s: %s", step.Line, step.Do, reason)) })
}

func (o *Operator) locked(f func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	f()
}

// persist repeats a request, on any server, for as long as the failure is one worth retrying.
// A request that is meant to fail gets one attempt.
func (o *Operator) persist(step *scenario.Step, attempt func(Client) error) error {
	for via := step.Via; ; via = "any" {
		err := attempt(o.host.Client(step.Operator, via))
		if !worthRetrying(err) || step.Expect == "error" || !o.host.Sleep(retryPause) {
			return err
		}
	}
}

func worthRetrying(err error) bool {
	code := schema.CodeOf(err)
	return err != nil && (code == "" || code == schema.Unavailable)
}

func (o *Operator) requestID(index int) string {
	if id := o.world.Timeline[index].RequestID; id != "" {
		return id
	}
	return fmt.Sprintf("step-%d", index+1)
}

// Log describes the run, with all that the operator asked and was told. Call it
// once the run is over. The caller adds the mode, the strategy and NoMajority.
func (o *Operator) Log(agenda *scenario.Agenda) *judge.Run {
	w := o.world
	run := &judge.Run{
		Scenario: w.Name, Seed: w.Seed, TimeZone: w.Run.TimeZone, Transformers: len(w.Transformers),
		Start: w.Start.Minute(), End: w.End.Minute(), PlannedEnd: w.Instant(w.Run.End).Minute(),
	}
	for _, index := range agenda.Left() {
		o.Skip(index, "the run ended before it was due")
	}
	o.locked(func() {
		run.NotRun, run.Polls = slices.Clone(o.notRun), slices.Clone(o.polls)
		for _, exchange := range o.exchanges {
			run.Exchanges = append(run.Exchanges, *exchange)
		}
	})
	// Retries can overtake each other, and each answer tells of the event as it then stood.
	slices.SortStableFunc(run.Exchanges, func(a, b judge.Exchange) int { return cmp.Compare(a.Answered, b.Answered) })
	return run
}
