package operator

import (
	"context"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// call makes the calls at some steps in one request. There are none at a step that another books.
func (o *Operator) call(ctx context.Context, indices []int) {
	if len(indices) == 0 {
		return
	}
	exchanges, series := make([]*judge.Exchange, len(indices)), schema.Series{RequestID: o.requestID(indices[0])}
	for i, index := range indices {
		exchanges[i] = o.begin(index, judge.Call)
		series.Peaks = append(series.Peaks, o.peak(index, exchanges[i]))
		o.locked(func() { exchanges[i].RequestID, exchanges[i].Asked = series.RequestID, exchanges[0].Asked })
	}
	answers := make([]schema.Event, len(indices))
	err := o.persist(&o.world.Timeline[indices[0]], func(c Client) (err error) {
		o.host.Called(c)
		defer o.host.Called(c)
		if len(indices) == 1 {
			answers[0], err = c.Call(ctx, series.Peaks[0].Call(series.RequestID))
			return err
		}
		result, err := c.CallSeries(ctx, series)
		copy(answers, result.Events)
		return err
	})
	for i, exchange := range exchanges {
		o.answered(ctx, exchange, &answers[i], err)
	}
}

// amend gives an event another start or ask. The judge sees a call, and if that is not refused a cancel.
func (o *Operator) amend(ctx context.Context, index int) {
	step, exchange := &o.world.Timeline[index], o.begin(index, judge.Call)
	old, to := o.awaitCall(step.Replaces), o.peak(index, exchange)
	change := schema.ChangeRequest{RequestID: exchange.RequestID, Amend: &schema.Amendment{
		Start: to.Start, DurationMin: to.DurationMin, AskKWPerHome: to.AskKWPerHome, Shape: to.Shape, MinKWPerHome: to.MinKWPerHome,
	}}
	var answer schema.ChangeResult
	err := o.persist(step, func(c Client) (err error) {
		o.host.Called(c)
		defer o.host.Called(c)
		answer, err = c.Change(ctx, old.id, change)
		return err
	})
	if o.answered(ctx, exchange, &answer.Event, err); err != nil || answer.Event.Decision == schema.Refused {
		return
	}
	cancel := o.begin(index, judge.Cancel)
	o.locked(func() {
		cancel.Event, cancel.Asked, old.end = step.Replaces, exchange.Asked, old.start
		o.conclude(cancel, &schema.Event{ID: old.id, Decision: schema.Admitted, End: old.start.Start().Time()}, nil)
	})
}

// shed makes an emergency cut. The judge sees a call that starts when the answer says.
func (o *Operator) shed(ctx context.Context, index int) {
	step, exchange := &o.world.Timeline[index], o.begin(index, judge.Call)
	transformer := o.scope(step.Scope, exchange)[0]
	o.locked(func() {
		o.event(step.Event).calls++
		exchange.Emergency = true
	})
	var answer schema.Event
	err := o.persist(step, func(c Client) (err error) {
		o.host.Called(c)
		defer o.host.Called(c)
		answer, err = c.Shed(ctx, transformer, schema.Shed{RequestID: exchange.RequestID, DurationMin: step.DurationMin})
		return err
	})
	if err == nil {
		o.locked(func() { exchange.Start = protocol.InstantOf(answer.Call.Start).Minute() })
	}
	o.answered(ctx, exchange, &answer, err)
}

// peak returns what the call at a step asks for, and notes that in its exchange.
func (o *Operator) peak(index int, exchange *judge.Exchange) schema.Peak {
	step := &o.world.Timeline[index]
	start := o.world.Instant(step.Start)
	peak := schema.Peak{
		Name: step.Event, Scope: o.scope(step.Scope, exchange), Start: start.Time(), DurationMin: step.DurationMin,
		AskKWPerHome: step.AskKWPerHome, MinKWPerHome: step.MinKWPerHome, ReboundCeilingPct: step.CeilingPct, NoHoldout: step.NoHoldout || o.world.Run.NoHoldout,
	}
	o.locked(func() {
		o.event(step.Event).calls++
		exchange.Start, exchange.CeilingPct, exchange.AskPerHome = start.Minute(), step.CeilingPct, protocol.WattsOf(step.AskKWPerHome)
		for _, part := range step.Shape {
			peak.AskKWPerHome, peak.Shape = 0, append(peak.Shape, schema.AskStep{ForMin: part.ForMin, AskKWPerHome: part.AskKWPerHome})
			exchange.Shape = append(exchange.Shape, judge.AskStep{Minutes: protocol.Minute(part.ForMin), AskPerHome: protocol.WattsOf(part.AskKWPerHome)})
		}
	})
	return peak
}

// answered writes down the answer to a call, and begins to watch its event.
func (o *Operator) answered(ctx context.Context, exchange *judge.Exchange, answer *schema.Event, err error) {
	var fresh *event
	o.locked(func() {
		o.conclude(exchange, answer, err)
		exchange.AdmittedKW, exchange.StepsKW = answer.AdmittedKW, stepsKW(answer)
		e := o.event(exchange.Event)
		e.calls--
		if err == nil && answer.ID != e.id {
			fresh = &event{exchange.Event, answer.ID, e.calls, exchange.Start, exchange.End}
			o.events[exchange.Event] = fresh
		}
	})
	if fresh != nil && answer.Decision != schema.Refused {
		o.host.Go(func() { o.watch(ctx, fresh) })
		o.host.Go(func() { o.lookAgain(ctx, exchange) })
	}
}

func stepsKW(event *schema.Event) (kw []float64) {
	for _, step := range event.Steps {
		kw = append(kw, step.AdmittedKW)
	}
	return kw
}
