package cluster

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	operatorName = "night-shift"
	// patience is how long the office waits for one server before it also tries another.
	patience = 4 * second
	// answerWithin allows for trying two servers that stand still, and then for the bound.
	answerWithin = 2*patience + bound
)

// office is the control room. It repeats each request, under one id, until it is answered.
type office struct {
	*fleet
	open         int
	acknowledged []acknowledgement
}

type acknowledgement struct {
	requestID string
	event     protocol.EventID
}

// request is what a server's backend is asked to do.
type request func(context.Context, *backend.Backend) error

// submit offers a request to one server after another until it is answered. then, if not nil, is given the answer.
func (o *office) submit(name string, ask request, then func(error)) {
	o.submitWhile(name, ask, always, then)
}

// submitWhile is submit, but gives up once the request is no longer wanted.
func (o *office) submitWhile(name string, ask request, wanted func() bool, then func(error)) {
	o.open++
	answered, asked, turn := false, o.now, o.random.IntN(len(o.machines))
	var attempt func()
	attempt = func() {
		if !answered && !wanted() {
			answered = true
			o.open--
		}
		if answered {
			return
		}
		if o.outages != nil && o.now-max(asked, o.calm()) > answerWithin {
			fail("%s has had no answer since %d ms, though a majority can reach each other", name, asked)
		}
		retry := sync.OnceFunc(attempt)
		o.after(patience, retry)
		running := o.processes()
		if turn++; len(running) == 0 {
			return
		}
		o.sendTo(running[turn%len(running)], ask, func(err error) {
			switch code := schema.CodeOf(err); {
			case answered:
			case err != nil && (code == "" || code == schema.Unavailable):
				o.after(second/10, retry)
			default:
				answered = true
				o.open--
				if o.note("request "+cmp.Or(string(code), "done"), name, err); then != nil {
					then(err)
				}
			}
		})
	}
	attempt()
}

// send gives a request to any server. The answer may never come.
func (o *office) send(ask request, answer func(error)) {
	if p := pick(o.simulation, o.processes()...); p != nil {
		o.sendTo(p, ask, answer)
	}
}

func (o *office) sendTo(p *process, ask request, answer func(error)) {
	p.input(func() {
		p.server.tasks.Go(func() {
			err := ask(p.server.backend.Receive(context.Background()), p.server.backend)
			o.after(0, func() { answer(err) })
		})
	})
}

// insist runs the simulation until a request has succeeded.
func (o *office) insist(name string, ask request) {
	o.submit(name, ask, must)
	o.demand(name, o.finished)
}

func (o *office) finished() bool { return o.open == 0 }

// load gives the dispatcher its fleet, the weather and a week of history.
func (o *office) load() {
	o.crew.hire()
	all := o.world.TransformersIn(nil)
	o.insist("the fleet", func(ctx context.Context, b *backend.Backend) error {
		_, err := b.ImportFleet(ctx, operatorName, o.world.Fleet(all).Rows(), schema.ImportOptions{Confirm: true})
		return err
	})
	o.insist("the weather", func(ctx context.Context, b *backend.Backend) error {
		return b.SetWeather(ctx, operatorName, o.world.Forecast())
	})
	var history []grid.History
	for _, t := range all {
		history = append(history, o.world.History(t))
	}
	o.insist("the history", func(ctx context.Context, b *backend.Backend) error {
		_, err := b.ImportHistory(ctx, operatorName, grid.HistoriesOf(history), false)
		return err
	})
}

// at runs f at a random moment between two minutes of the run.
func (o *office) at(earliest, latest millis, f func()) {
	o.open++
	moment := o.origin + o.between(earliest*protocol.OneMinute, latest*protocol.OneMinute)/speedUp
	o.after(max(0, moment-o.now), func() {
		o.open--
		f()
	})
}

// planEvening calls an event, and perhaps extends or cancels it and calls another across it.
func (o *office) planEvening() {
	o.at(2, 10, func() {
		o.call("first", 45, func(event protocol.EventID) {
			if o.chance(0.6) {
				o.at(20, 45, func() { o.revise(event, schema.ChangeRequest{RequestID: "extend", ByMin: 20}) })
			}
			if o.chance(0.5) {
				o.at(10, 60, func() { o.revise(event, schema.ChangeRequest{RequestID: "cancel", Cancel: true}) })
			}
		})
	})
	if o.chance(0.5) {
		o.at(20, 70, func() { o.call("second", 30, nil) })
	}
}

func (o *office) call(requestID string, minutes int, then func(protocol.EventID)) {
	call := schema.Call{
		RequestID: requestID, Start: (o.clock().Minute() + 10).Start().Time(),
		DurationMin: minutes, AskKWPerHome: pick(o.simulation, 0.4, 0.8, 1.5),
	}
	var id protocol.EventID
	o.submit(requestID, func(ctx context.Context, b *backend.Backend) error {
		event, err := b.Call(ctx, operatorName, call)
		id = max(id, event.ID)
		return err
	}, func(err error) {
		if err == nil {
			if o.acknowledged = append(o.acknowledged, acknowledgement{requestID, id}); then != nil {
				then(id)
			}
		}
	})
}

func (o *office) revise(event protocol.EventID, change schema.ChangeRequest) {
	o.submit(change.RequestID, func(ctx context.Context, b *backend.Backend) error {
		_, err := b.Change(ctx, operatorName, event, change)
		return err
	}, func(err error) {
		if err == nil {
			o.acknowledged = append(o.acknowledged, acknowledgement{change.RequestID, event})
		}
	})
}

// checkAccount requires each acknowledged request to be in the record once, with its caller and its event.
func (o *office) checkAccount() {
	var actions []schema.Entry
	var called []schema.Event
	o.insist("the account", func(ctx context.Context, b *backend.Backend) (err error) {
		if called, err = b.Events(ctx); err != nil {
			return err
		}
		actions = nil
		return b.Record(ctx, schema.RecordQuery{}, func(entry schema.Entry) error {
			actions = append(actions, entry)
			return nil
		})
	})
	events := map[protocol.EventID]bool{}
	for _, a := range o.acknowledged {
		events[a.event] = true
		if !slices.ContainsFunc(actions, func(entry schema.Entry) bool {
			return entry.Action.RequestID == a.requestID && entry.Action.Operator == operatorName && slices.Contains(entry.Events, a.event)
		}) {
			fail("request %s was acknowledged, and is not in the record", a.requestID)
		}
	}
	for _, event := range called {
		o.note("event " + string(event.Decision))
		if !events[event.ID] && !takesOver(event, called) || event.Decision == schema.Pending {
			fail("event %d is undecided, or was made by the retry of a request", event.ID)
		}
	}
}

// takesOver reports whether an event is a shed that begins sooner than the one which it replaces, because an earlier one was cut short or refused.
func takesOver(e schema.Event, all []schema.Event) bool {
	i := slices.IndexFunc(all, func(old schema.Event) bool { return old.ID == e.Replaces })
	if e.Shed == "" || i < 0 || all[i].Call.RequestID != e.Call.RequestID || !e.Call.Start.Before(all[i].Call.Start) {
		return false
	}
	cutShort := func(c schema.Change) bool { return (c.Cancel || c.ByMin < 0) && !c.At.After(e.CalledAt) }
	return (e.Decision == schema.Refused || all[i].ContinuedAs == e.ID) && slices.ContainsFunc(all, func(earlier schema.Event) bool {
		leftGap := slices.ContainsFunc(earlier.Changes, cutShort) || earlier.Decision == schema.Refused && earlier.Replaces == 0 && earlier.ID < e.ID
		return earlier.Shed == e.Shed && earlier.ContinuedAs == 0 && earlier.Call.Start.Before(all[i].Call.Start) && leftGap
	})
}
