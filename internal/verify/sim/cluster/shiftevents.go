package cluster

import (
	"context"
	"slices"
	"time"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func (s *shift) callTonight() {
	s.callAt(s.clock().Minute()+pick[protocol.Minute](s.simulation, 10, 10, 25, 45), pick(s.simulation, 30, 60, 90), pick(s.simulation, nil, nil, schema.Scope{s.transformer().Feeder}))
}

func (s *shift) callNow() { s.callAt(s.clock().Minute()+2, pick(s.simulation, 4, 6, 20), nil) }

// callNext takes the minutes that an extension would want.
func (s *shift) callNext() {
	if e := s.liveEvent(); e != nil {
		s.callAt(e.end+5, 20, nil)
	}
}

// extendAtOnce has two operators extend an event without waiting for each other.
func (s *shift) extendAtOnce() {
	if e := s.liveEvent(); e != nil {
		s.extendEvent(e)
		s.extendEvent(e)
	}
}

// firstPromised returns the first minute, from one on, for which an event was admitted anything.
func firstPromised(told *schema.Event, from protocol.Minute) protocol.Minute {
	for _, p := range told.Promises {
		if p.AdmittedKW > 0 && minuteOf(p.Until) > from {
			return max(from, minuteOf(p.From))
		}
	}
	return from
}

// callTomorrow books the same hour several times over, as far ahead as a call may be.
func (s *shift) callTomorrow() {
	start := s.clock().Minute() + protocol.Horizon - 15
	for range 3 {
		s.soon(func() { s.callAt(start, 60, nil) })
	}
}

func (s *shift) callAt(start protocol.Minute, minutes int, scope schema.Scope) {
	call := schema.Call{RequestID: s.newID("call"), Scope: scope, Start: start.Start().Time(), DurationMin: minutes, AskKWPerHome: pick(s.simulation, 0.4, 0.8, 3)}
	e := &event{name: call.RequestID, start: start, end: start + protocol.Minute(minutes)}
	for _, t := range s.rows.Transformers {
		if slices.Contains(scope, t.Feeder) {
			s.promises.scopes[e] = append(s.promises.scopes[e], t.ID)
		}
	}
	s.admit(e, func(ctx context.Context, b *backend.Backend) (schema.Event, error) {
		return b.Call(ctx, operatorName, call)
	})
}

func (s *shift) shed() {
	transformer := s.transformer().ID
	shed := schema.Shed{RequestID: s.newID("shed " + transformer), DurationMin: 30}
	now := s.clock().Minute()
	e := &event{name: shed.RequestID, shed: true, start: now, end: now + protocol.Horizon}
	s.promises.scopes[e] = scope{transformer}
	s.admit(e, func(ctx context.Context, b *backend.Backend) (schema.Event, error) {
		return b.Shed(ctx, operatorName, transformer, shed)
	})
}

// admit asks for an event. Until it has an answer, the office must take it that the event may exist.
func (s *shift) admit(e *event, ask func(context.Context, *backend.Backend) (schema.Event, error)) {
	e.shortened, s.watch.events = map[*duty]protocol.Minute{}, append(s.watch.events, e)
	var told schema.Event
	asked := s.now
	s.ask(e.name, func(ctx context.Context, b *backend.Backend) error {
		answer, err := ask(ctx, b)
		if err == nil && told.ID == 0 {
			told = answer
		}
		return err
	}, always, func() {
		s.acknowledged = append(s.acknowledged, acknowledgement{e.name, told.ID})
		if told.Decision == schema.Refused {
			e.cancelled = s.watch.confirm("the refusal of "+e.name, nil)
			return
		}
		e.id, e.start, e.end = told.ID, minuteOf(told.Call.Start), minuteOf(told.End)
		s.promises.add(promise{e, firstPromised(&told, e.start), e.end, told.AdmittedKW}, asked)
	})
}

func (s *shift) extend() {
	if e := s.liveEvent(); e != nil {
		s.extendEvent(e)
	}
}

func (s *shift) extendEvent(e *event) {
	const by = 20
	e.end += by
	asked := s.now
	s.change(e, schema.ChangeRequest{RequestID: s.newID("extend"), ByMin: by}, func(made schema.Change, told *schema.Event) {
		s.promises.add(promise{e, min(firstPromised(told, minuteOf(made.End)-by), minuteOf(made.End)-1), minuteOf(made.End), made.AdmittedKW}, asked)
	})
}

// retarget moves the ask of a cut that is under way. Its kW take the place of the event's own, and must be there beside all others.
func (s *shift) retarget() {
	e := s.liveEvent()
	if e == nil || e.shed {
		return
	}
	asked, moving := s.now, &event{name: e.name}
	s.promises.scopes[moving], e.lowered = s.promises.scopes[e], true
	request := schema.ChangeRequest{RequestID: s.newID("retarget"), Retarget: &schema.Retarget{AskKWPerHome: pick(s.simulation, 0.1, 0.5, 3)}}
	s.change(e, request, func(made schema.Change, _ *schema.Event) {
		// Another change may be on its way, so nothing is expected of it afterwards.
		if moving.lowered = true; made.Target.AdmittedKW > 0 {
			s.promises.add(promise{moving, minuteOf(made.Target.From), minuteOf(made.End), made.Target.AdmittedKW}, asked)
		}
	})
}

func (s *shift) shorten() {
	if e := s.liveEvent(); e != nil {
		e.lowered = true
		request := schema.ChangeRequest{RequestID: s.newID("shorten"), ByMin: -pick(s.simulation, 10, 25)}
		s.change(e, request, func(schema.Change, *schema.Event) {
			e.shortened[s.watch.confirm(request.RequestID+" of "+e.name, nil)] = protocol.Minute(-request.ByMin)
		})
	}
}

func (s *shift) cancel() {
	if e := s.liveEvent(); e != nil {
		e.lowered = true
		request := schema.ChangeRequest{RequestID: s.newID("cancel"), Cancel: true}
		s.change(e, request, func(schema.Change, *schema.Event) {
			if e.cancelled == nil {
				e.cancelled = s.watch.confirm(request.RequestID+" of "+e.name, nil)
			}
		})
	}
}

// liveEvent returns an admitted event whose cut is not known to be over, or nil.
func (s *shift) liveEvent() *event {
	var live []*event
	for _, e := range s.watch.events {
		if e.id != 0 && e.cancelled == nil && e.end > s.clock().Minute() {
			live = append(live, e)
		}
	}
	return pick(s.simulation, live...)
}

func (s *shift) change(e *event, request schema.ChangeRequest, confirmed func(schema.Change, *schema.Event)) {
	var made schema.Change
	var told schema.Event
	s.ask(request.RequestID, func(ctx context.Context, b *backend.Backend) error {
		result, err := b.Change(ctx, operatorName, e.id, request)
		if err != nil {
			return err
		}
		told = result.Event
		for _, change := range told.Changes {
			if change.RequestID == request.RequestID {
				made = change
			}
		}
		return nil
	}, always, func() {
		if e.shed && told.Replaces != 0 && told.Call.RequestID == e.name { // it has taken over from an earlier shed
			e.id, e.start = told.ID, minuteOf(told.Call.Start)
		}
		s.acknowledged = append(s.acknowledged, acknowledgement{request.RequestID, e.id})
		confirmed(made, &told)
	})
}

func minuteOf(t time.Time) protocol.Minute { return protocol.InstantOf(t).Minute() }
