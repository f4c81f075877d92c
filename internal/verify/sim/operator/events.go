package operator

import (
	"context"
	"math"
	"slices"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	pollEvery = protocol.OneMinute
	// The operator goes on watching an event's report for this long after the cut.
	watchAfter protocol.Minute = 15
	// noEvent stands for an event that was never called, so that the dispatcher is the one to refuse.
	noEvent protocol.EventID = math.MaxInt32
)

func (o *Operator) begin(index int, action judge.Action) *judge.Exchange {
	step := &o.world.Timeline[index]
	exchange := &judge.Exchange{
		Action: action, Event: step.Event, Operator: step.Operator, RequestID: o.requestID(index),
		ByMin: protocol.Minute(step.ByMin),
		Asked: o.host.Now(), ExpectError: step.Expect == "error", Error: "the run ended before an answer came",
	}
	o.locked(func() { o.exchanges = append(o.exchanges, exchange) })
	return exchange
}

// conclude records an answer. The caller holds the lock.
func (o *Operator) conclude(exchange *judge.Exchange, answer *schema.Event, err error) {
	exchange.Answered, exchange.Error = o.host.Now(), ""
	if err != nil {
		exchange.Error = err.Error()
		return
	}
	exchange.ID = answer.ID
	exchange.Status = string(answer.Decision)
	exchange.End = protocol.InstantOf(answer.End).Minute()
}

func (o *Operator) event(name string) *event {
	if o.events[name] == nil {
		o.events[name] = &event{name: name, id: noEvent}
	}
	return o.events[name]
}

// lookAgain reads a call's promise in the last moments in which a rise still counts.
func (o *Operator) lookAgain(ctx context.Context, call *judge.Exchange) {
	const allowed = 20 * protocol.Second // for the answer
	if call.Start.Start().Sub(call.Asked) <= judge.LongNotice || !o.host.Sleep(max(call.Asked.Add(judge.RiseWithin-allowed).Sub(o.host.Now()), 0)) {
		return
	}
	events, _ := o.host.Client(Name, "any").Events(ctx) // with no answer, the first figure stands
	for _, e := range events {
		if e.ID == call.ID && len(e.Changes) == 0 {
			o.locked(func() { call.Later = &judge.Look{At: o.host.Now(), AdmittedKW: e.AdmittedKW, StepsKW: stepsKW(&e)} })
		}
	}
}

// scope returns the names to give the dispatcher, which knows a split feeder only by its parts, and notes in the exchange what they cover.
func (o *Operator) scope(scope scenario.Scope, exchange *judge.Exchange) schema.Scope {
	names := schema.Scope(slices.Clone(scope))
	var feeders, transformers []string
	for _, name := range scope {
		if t, ok := scenario.ParseTransformer(name); ok && t < len(o.world.Transformers) {
			transformers = append(transformers, name)
		}
	}
	for i := range o.world.Feeders {
		feeder := &o.world.Feeders[i]
		if feeder.In(scope) {
			feeders = append(feeders, feeder.Name)
		}
		if whole := feeder.Spec.Name; whole != feeder.Name && slices.Contains(scope, whole) {
			names = append(slices.DeleteFunc(names, func(name string) bool { return name == whole }), feeder.Name)
		}
	}
	o.locked(func() { exchange.Feeders, exchange.Transformers = feeders, transformers })
	return names
}

func (o *Operator) change(ctx context.Context, index int) {
	step, action := &o.world.Timeline[index], judge.Extend
	if step.Do == scenario.CancelEvent {
		action = judge.Cancel
	}
	exchange, e := o.begin(index, action), o.awaitCall(step.Event)
	change := schema.ChangeRequest{RequestID: exchange.RequestID, ByMin: step.ByMin, Cancel: action == judge.Cancel}
	var answer schema.ChangeResult
	err := o.persist(step, func(c Client) (err error) {
		o.host.Called(c)
		defer o.host.Called(c)
		answer, err = c.Change(ctx, e.id, change)
		return err
	})
	o.locked(func() {
		o.conclude(exchange, &answer.Event, err)
		if err == nil {
			e.end = exchange.End
		}
		for _, made := range answer.Event.Changes {
			if made.RequestID == change.RequestID {
				exchange.AdmittedKW = made.AdmittedKW
			}
		}
	})
}

// retarget moves the ask of a running cut.
func (o *Operator) retarget(ctx context.Context, index int) {
	step := &o.world.Timeline[index]
	exchange, e := o.begin(index, judge.Retarget), o.awaitCall(step.Event)
	change := schema.ChangeRequest{RequestID: exchange.RequestID, Retarget: &schema.Retarget{AskKWPerHome: step.AskKWPerHome}}
	var answer schema.ChangeResult
	err := o.persist(step, func(c Client) (err error) {
		o.host.Called(c)
		defer o.host.Called(c)
		answer, err = c.Change(ctx, e.id, change)
		return err
	})
	o.locked(func() {
		o.conclude(exchange, &answer.Event, err)
		if exchange.AskPerHome = protocol.WattsOf(step.AskKWPerHome); answer.Target != nil {
			exchange.Status, exchange.AdmittedKW = string(answer.Target.Decision), answer.Target.AdmittedKW
			exchange.Uneven = unevenRest(&answer)
		}
	})
}

// unevenRest returns what a new target is promised in each part of the cut, or nil if that is one figure.
func unevenRest(answer *schema.ChangeResult) (parts []judge.Promise) {
	for _, p := range answer.Event.Promises {
		if p.Until.After(answer.Target.From) {
			parts = append(parts, judge.Promise{Until: protocol.InstantOf(p.Until).Minute(), KW: p.AdmittedKW})
		}
	}
	if len(parts) < 2 {
		return nil
	}
	return parts
}

// awaitCall returns the named event once its call has been answered, since a change needs its number.
func (o *Operator) awaitCall(name string) (e *event) {
	for waiting := true; waiting; waiting = waiting && o.host.Sleep(retryPause) {
		o.locked(func() {
			e = o.event(name)
			waiting = e.calls > 0
		})
	}
	return e
}

// watch reads an event's reduction report every minute.
func (o *Operator) watch(ctx context.Context, e *event) {
	asOf := e.start.Start()
	for pause := max(asOf.Sub(o.host.Now()), 0) + pollEvery; o.host.Sleep(pause); pause = pollEvery {
		var over bool
		o.locked(func() { over = e.end <= e.start || o.host.Now().Minute() > e.end+watchAfter })
		if over {
			return
		}
		report, err := o.host.Client(Name, "any").Reduction(ctx, e.id, schema.ReductionQuery{})
		if err == nil && report.MissingShards == 0 {
			// A report that is dated in the future must not excuse the ones after it.
			asOf = max(asOf, min(protocol.InstantOf(report.AsOf), o.host.Now()))
		}
		o.locked(func() { o.polls = append(o.polls, judge.Poll{At: o.host.Now(), Event: e.name, AsOf: asOf}) })
	}
}

// Account reads, after the run, what the dispatcher says of each event. actions
// are the entries of its record that say what operators did.
func Account(ctx context.Context, c Client, actions []schema.Entry) ([]judge.FinalEvent, error) {
	events, err := c.Events(ctx)
	if err != nil {
		return nil, err
	}
	var account []judge.FinalEvent
	for _, e := range slices.Backward(events) {
		final := judge.FinalEvent{ID: e.ID, End: protocol.InstantOf(e.End).Minute(), Requests: map[string]string{}}
		for _, entry := range actions {
			if entry.Action != nil && slices.Contains(entry.Events, e.ID) {
				final.Requests[entry.Action.RequestID] = entry.Action.Operator
			}
		}
		if e.Decision != schema.Refused {
			report, err := c.Reduction(ctx, e.ID, schema.ReductionQuery{})
			if err != nil {
				return nil, err
			}
			final.ReportedKW = byMinute(report.Points, protocol.InstantOf(e.Call.Start).Minute(), final.End)
		}
		account = append(account, final)
	}
	return account, nil
}

func byMinute(points []schema.ReductionPoint, start, end protocol.Minute) []float64 {
	kw := make([]float64, max(end-start, 0))
	for _, point := range points {
		from := protocol.InstantOf(point.At).Minute()
		for m := max(from, start); m < min(from+protocol.Minute(point.Minutes), end); m++ {
			kw[m-start] = point.ReductionKW
		}
	}
	return kw
}
