package cluster

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const operatorName = "night-shift"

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

// submit offers a command to every server until one has applied it. then runs unless it was refused.
func (o *office) submit(command *control.Command, then func(control.Outcome)) {
	o.open++
	answered := false
	var attempt func()
	attempt = func() {
		if answered {
			return
		}
		o.after(second/2, attempt)
		for _, p := range o.processes() {
			p.input(func() {
				command.At = o.clock()
				p.core.Propose(0, 0, wire.Append(nil, command), func(result any, err error) {
					if d, _ := result.(decision); err == nil && !answered {
						answered = true
						o.answer(command, d, then)
					}
				})
			})
		}
	}
	attempt()
}

func (o *office) answer(command *control.Command, d decision, then func(control.Outcome)) {
	o.open--
	if d.err != nil {
		o.note("request refused", command.RequestID, d.err)
		return
	}
	o.note("request done", command.RequestID)
	if d.outcome.Event != 0 {
		o.acknowledged = append(o.acknowledged, acknowledgement{command.RequestID, d.outcome.Event})
	}
	if then != nil {
		then(d.outcome)
	}
}

// finished reports whether every request has been answered, and carried to every shard.
func (o *office) finished() bool {
	return o.open == 0 && slices.ContainsFunc(o.processes(), func(p *process) bool {
		h := p.control()
		return h.coordinator != nil && h.coordinator.Idle() && p.watched[0].count == len(p.watched[0].entries)
	})
}

// load gives the dispatcher its fleet, the weather and a week of history.
func (o *office) load() {
	all := o.world.TransformersIn(nil)
	o.submit(&control.Command{By: operatorName, RequestID: "fleet", Change: &control.Import{Fleet: o.world.Fleet(all)}}, nil)
	o.submit(&control.Command{By: operatorName, RequestID: "weather", Change: &control.SetWeather{Zones: o.world.Forecast()}}, nil)
	o.demand("the fleet to be loaded", o.finished)
	for _, t := range all {
		request, learned := &owner.Request{History: []grid.History{o.world.History(t)}}, false
		var again millis
		o.demand("history to be loaded", func() bool {
			p := pick(o.simulation, o.processes()...)
			if _, number, err := p.control().state.Directory.Transformer(request.History[0].Transformer); err == nil && o.now >= again {
				again = o.now + second
				o.ask(p, number, request, func(reply *owner.Reply) { learned = learned || reply.Err == nil })
			}
			return learned
		})
	}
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
		o.call("first", 45, func(called control.Outcome) {
			if o.chance(0.6) {
				o.at(20, 45, func() { o.revise(called.Event, schema.ChangeRequest{RequestID: "extend", ByMin: 20}) })
			}
			if o.chance(0.5) {
				o.at(10, 60, func() { o.revise(called.Event, schema.ChangeRequest{RequestID: "cancel", Cancel: true}) })
			}
		})
	})
	if o.chance(0.5) {
		o.at(20, 70, func() { o.call("second", 30, nil) })
	}
}

func (o *office) call(requestID string, minutes int, then func(control.Outcome)) {
	o.submit(control.CallCommand(operatorName, schema.Call{
		RequestID: requestID, Start: (o.clock().Minute() + 10).Start().Time(),
		DurationMin: minutes, AskKWPerHome: pick(o.simulation, 0.4, 0.8, 1.5),
	}), then)
}

func (o *office) revise(event protocol.EventID, change schema.ChangeRequest) {
	o.submit(control.ReviseCommand(operatorName, event, change), nil)
}

// checkAccount requires each acknowledged request to be in the record once, with its caller and its event.
func (o *office) checkAccount(state *control.State) {
	actions := state.Actions(schema.RecordQuery{}, nil)
	events := map[protocol.EventID]bool{}
	for _, a := range o.acknowledged {
		events[a.event] = true
		if !slices.ContainsFunc(actions, func(entry schema.Entry) bool {
			return entry.Action.RequestID == a.requestID && entry.Action.Operator == operatorName && slices.Contains(entry.Events, a.event)
		}) {
			fail("request %s was acknowledged, and is not in the record", a.requestID)
		}
	}
	for _, event := range state.Events(o.clock()) {
		o.note("event " + string(event.Decision))
		if !events[event.ID] || event.Decision == schema.Pending {
			fail("event %d is undecided, or was made by the retry of a request", event.ID)
		}
	}
}
