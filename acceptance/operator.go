package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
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
	toDerate []*audit.Transformer // no other operator derates these
	requests int
}

// request makes one attempt on one server.
type request func(server *client.Client) (schema.Event, error)

func (r *run) hireOperators(ctx context.Context) ([]*operator, error) {
	var operators []*operator
	for i := range operatorCount {
		o := &operator{run: r, name: fmt.Sprintf("%soperator%d", r.prefix, i)}
		o.random = r.random(o.name)
		token, err := r.admin.PutOperator(ctx, schema.Operator{Name: o.name, Role: schema.RoleOperator})
		if err != nil {
			return nil, err
		}
		if o.servers, err = r.clientsFor(token.Token); err != nil {
			return nil, err
		}
		for j, t := range r.history.Transformers {
			if t.Region == r.prefix+busyRegion {
				o.busy = append(o.busy, t)
				if j%operatorCount == i {
					o.toDerate = append(o.toDerate, t)
				}
			}
		}
		o.random.Shuffle(len(o.toDerate), func(a, b int) { o.toDerate[a], o.toDerate[b] = o.toDerate[b], o.toDerate[a] })
		operators = append(operators, o)
	}
	return operators, nil
}

func (o *operator) work(ctx context.Context, until time.Time) {
	for time.Now().Before(until) && sleep(ctx, between(o.random, 500*time.Millisecond, 5*time.Second)) {
		event := o.someEvent()
		switch luck := o.random.Float64(); {
		case luck < 0.3 || event == 0:
			o.callBusy(ctx)
		case luck < 0.55:
			o.change(ctx, event, schema.VerbExtend, 5+o.random.IntN(25))
		case luck < 0.7:
			o.change(ctx, event, schema.VerbShorten, -1-o.random.IntN(15))
		case luck < 0.82:
			o.change(ctx, event, schema.VerbCancel, 0)
		case luck < 0.87:
			o.shed(ctx)
		case luck < 0.92 && len(o.toDerate) > 0:
			o.derate(ctx)
		default:
			o.release(ctx)
		}
	}
}

// someEvent picks one of the last events that any operator had admitted in the busy region.
func (o *operator) someEvent() (event protocol.EventID) {
	o.run.note(func(h *audit.History) {
		var ids []protocol.EventID
		for _, x := range h.Exchanges {
			if told := x.Acknowledged(); x.Verb == schema.VerbCall && len(told) > 0 && told[0].Event.AdmittedKW > 0 && told[0].Event.ID != h.Steady {
				ids = append(ids, told[0].Event.ID)
			}
		}
		if len(ids) > 0 {
			event = pick(o.random, ids[max(0, len(ids)-12):])
		}
	})
	return event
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

func (o *operator) derate(ctx context.Context) {
	x := o.begin(schema.VerbDerate)
	x.Transformer, x.Pct, o.toDerate = o.toDerate[0].ID, 90, o.toDerate[1:]
	o.send(ctx, x, func(server *client.Client) (schema.Event, error) {
		return schema.Event{}, server.Derate(ctx, x.Transformer, schema.Derate{RequestID: x.RequestID, PctOfBefore: x.Pct})
	})
}

func (o *operator) release(ctx context.Context) {
	x := o.begin(schema.VerbRelease)
	x.Home = pick(o.random, pick(o.random, o.busy).Homes).ID
	o.send(ctx, x, func(server *client.Client) (schema.Event, error) {
		return schema.Event{}, server.ReleaseHome(ctx, x.Home, schema.Release{RequestID: x.RequestID})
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

func (o *operator) try(server *client.Client, attempt request) audit.Attempt {
	a := audit.Attempt{Server: server.Server(), Sent: o.run.clock.now()}
	event, err := attempt(server)
	a.Heard, a.Event = o.run.clock.now(), event
	if err != nil {
		a.Code, a.Message = cmp.Or(schema.CodeOf(err), schema.Unavailable), err.Error()
	}
	return a
}
