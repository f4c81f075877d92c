package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/client"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	operatorCount = 4
	// ceilingPct leaves the transformers as the limit. In constant weather a feeder has no peak to recover under.
	ceilingPct = 200
)

// operator sends requests to any server, and repeats each until it has a definite answer.
type operator struct {
	run      *run
	name     string
	servers  []*client.Client
	random   *rand.Rand
	busy     []*audit.Transformer
	chores   []func(context.Context) // each is done once, and by no other operator
	freezes  bool
	requests int
}

// request makes one attempt on one server.
type request func(server *client.Client) (schema.Event, error)

func (r *run) hireOperators(ctx context.Context) ([]*operator, error) {
	var operators []*operator
	for i := range operatorCount {
		o, err := r.hire(ctx, fmt.Sprint("operator", i), schema.RoleOperator, busyRegion)
		if err != nil {
			return nil, err
		}
		o.freezes = i == 0
		for j := i; j < len(o.busy) && !r.restore; j += operatorCount {
			o.takeOn(o.busy[j])
		}
		o.random.Shuffle(len(o.chores), func(a, b int) { o.chores[a], o.chores[b] = o.chores[b], o.chores[a] })
		operators = append(operators, o)
	}
	return operators, nil
}

// hire adds an operator who looks after one region.
func (r *run) hire(ctx context.Context, name string, role schema.Role, region string) (*operator, error) {
	o := &operator{run: r, name: r.prefix + name, random: r.random(name), busy: r.history.In(r.prefix + region)}
	token, err := r.admin.PutOperator(ctx, schema.Operator{Name: o.name, Role: role})
	if err == nil {
		o.servers, err = r.clientsFor(token.Token)
	}
	return o, err
}

// A task keeps an operator busy during the storm.
type task func(ctx context.Context, until time.Time)

func tasksOf(operators []*operator) (tasks []task) {
	for _, o := range operators {
		tasks = append(tasks, o.work)
	}
	return tasks
}

func (o *operator) work(ctx context.Context, until time.Time) {
	for time.Now().Before(until) && sleep(ctx, between(o.random, 200*time.Millisecond, 4*time.Second)) {
		event := o.someEvent()
		switch luck := o.random.Float64(); {
		case luck < 0.25 || event == 0:
			o.callBusy(ctx)
		case luck < 0.45:
			o.change(ctx, event, schema.VerbExtend, 5+o.random.IntN(25))
		case luck < 0.55:
			o.change(ctx, event, schema.VerbShorten, -1-o.random.IntN(15))
		case luck < 0.65:
			o.change(ctx, event, schema.VerbCancel, 0)
		case luck < 0.7:
			o.shed(ctx)
		case luck < 0.9 && len(o.chores) > 0:
			o.chores[0](ctx)
			o.chores = o.chores[1:]
		case luck < 0.94 && o.freezes:
			o.freeze(ctx, schema.VerbFreeze)
			sleep(ctx, 7*time.Second)
			o.freeze(ctx, schema.VerbUnfreeze)
		default:
			o.release(ctx)
		}
	}
}

// someEvent picks one of the last events that any operator had admitted on the feeders of this one's region.
func (o *operator) someEvent() protocol.EventID {
	if events := o.recentEvents(); len(events) > 0 {
		return pick(o.random, events).ID
	}
	return 0
}

func (o *operator) recentEvents() (events []schema.Event) {
	o.run.note(func(h *audit.History) {
		for _, x := range h.Exchanges {
			if told := x.Acknowledged(); (x.Verb == schema.VerbCall || x.Verb == audit.VerbAmend) && len(told) > 0 && told[0].Event.AdmittedKW > 0 {
				if slices.ContainsFunc(o.busy, func(t *audit.Transformer) bool { return slices.Contains(told[0].Event.Call.Scope, t.Feeder) }) {
					events = append(events, told[0].Event)
				}
			}
		}
	})
	return events[max(0, len(events)-12):]
}

// callAlone calls a moderate event on a region that has no other.
func (o *operator) callAlone(ctx context.Context, region string, durationMin int) schema.Event {
	noticeMin := min(max(int(o.run.clock.speed), 2), 10)
	return o.call(ctx, noticeMin, schema.Call{Scope: schema.Scope{o.run.prefix + region}, DurationMin: durationMin, AskKWPerHome: 0.7})
}

func (o *operator) callBusy(ctx context.Context) {
	call := schema.Call{
		Scope:        schema.Scope{pick(o.random, o.busy).Feeder, pick(o.random, o.busy).Feeder},
		DurationMin:  10 + o.random.IntN(50),
		AskKWPerHome: pick(o.random, []float64{0.1, 0.2, 0.3, 0.5, 1, 3}),
	}
	call.MinKWPerHome = call.AskKWPerHome * pick(o.random, []float64{0, 0, 0.5, 1})
	o.call(ctx, 2+o.random.IntN(12), call)
}

func (o *operator) call(ctx context.Context, noticeMin int, call schema.Call) schema.Event {
	x := o.begin(schema.VerbCall)
	call.RequestID, call.ReboundCeilingPct = x.RequestID, ceilingPct
	call.Start = o.run.clock.now().Truncate(time.Minute).Add(time.Duration(noticeMin+1) * time.Minute)
	x.Call = call
	return o.send(ctx, x, func(server *client.Client) (schema.Event, error) { return server.Call(ctx, call) })
}

func (o *operator) change(ctx context.Context, event protocol.EventID, verb schema.Verb, byMin int) {
	x := o.begin(verb)
	x.Event, x.ByMin = event, byMin
	o.send(ctx, x, func(server *client.Client) (schema.Event, error) {
		result, err := server.Change(ctx, event, schema.ChangeRequest{RequestID: x.RequestID, ByMin: byMin, Cancel: verb == schema.VerbCancel})
		return result.Event, err
	})
}

func (o *operator) shed(ctx context.Context) {
	x := o.begin(schema.VerbShed)
	x.Transformer = pick(o.random, o.busy).ID
	o.send(ctx, x, func(server *client.Client) (schema.Event, error) {
		return server.Shed(ctx, x.Transformer, schema.Shed{RequestID: x.RequestID, DurationMin: 20})
	})
}

func (o *operator) begin(verb schema.Verb) *audit.Exchange {
	o.requests++
	return &audit.Exchange{Operator: o.name, Verb: verb, RequestID: fmt.Sprintf("%s-%d", o.name, o.requests)}
}

// send repeats a request until it is answered, sometimes to two servers at once and sometimes
// again after that. Then it asks another server about the event.
func (o *operator) send(ctx context.Context, x *audit.Exchange, attempt request) (event schema.Event) {
	deadline := time.Now().Add(o.run.length + recoveryLimit)
	for answered := false; (!answered || o.random.IntN(4) == 0) && time.Now().Before(deadline); {
		attempts := make([]audit.Attempt, 1+o.random.IntN(5)/4)
		var sending sync.WaitGroup
		for i := range attempts {
			server := pick(o.random, o.servers)
			sending.Go(func() { attempts[i] = o.try(server, attempt) })
		}
		sending.Wait()
		for _, a := range attempts {
			x.Attempts = append(x.Attempts, a)
			if a.Code == "" {
				event = a.Event
			}
		}
		answered = len(x.Acknowledged()) > 0 || x.Rejected()
		if !answered && !sleep(ctx, 200*time.Millisecond) {
			break
		}
	}
	o.run.note(func(h *audit.History) { h.Exchanges = append(h.Exchanges, x) })
	if event.ID != 0 {
		o.run.read(ctx, pick(o.random, o.servers), event.ID)
	}
	return event
}

// codeOf is empty for a success. No answer counts as Unavailable.
func codeOf(err error) schema.Code {
	if err == nil {
		return ""
	}
	return cmp.Or(schema.CodeOf(err), schema.Unavailable)
}

func (o *operator) try(server *client.Client, attempt request) audit.Attempt {
	a := audit.Attempt{Server: server.Server(), Sent: o.run.clock.now()}
	event, err := attempt(server)
	a.Heard, a.Event = o.run.clock.now(), event
	if err != nil {
		a.Code, a.Message = codeOf(err), err.Error()
	}
	return a
}
