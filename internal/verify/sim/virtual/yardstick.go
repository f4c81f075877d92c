package virtual

import (
	"context"
	"slices"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/internal/verify/sim/operator"
	"northmere.example/rebound/internal/verify/sim/timed"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// The yardstick strategies. In the first two, a random share of homes, enough for the ask, goes off with
// batteries covering their load, and is released together or each after a random delay. The third is the fair rival: see [Setback].
const (
	AllAtOnce     = "all-at-once"
	RandomDelay   = "random-delay"
	ShapedSetback = "shaped-setback"
)

// Strategies lists the product's and the yardsticks.
var Strategies = []string{judge.StrategyLedger, AllAtOnce, RandomDelay, ShapedSetback}

const (
	longestDelay = 60 // minutes, as IEEE 2030.5 allows
	homesInCell  = 500
	mostCells    = 128
)

// yardstick dispatches as the industry does. It has no servers to fail, and
// knows nothing of transformers, but its plans travel the same links to the same devices.
type yardstick struct {
	*simulation
	radios []*radio
	events []*yardstickEvent
	homes  map[int]*yardstickHome
	// waiting holds the homes that have a later event than their plans serve, until those end.
	waiting timed.Queue[*yardstickHome]
}

type yardstickEvent struct {
	schema.Event
	homes []*yardstickHome
}

func (e *yardstickEvent) span() (start, end protocol.Minute) {
	return protocol.InstantOf(e.Call.Start).Minute(), protocol.InstantOf(e.End).Minute()
}

type yardstickHome struct {
	world.Prospect
	delay   protocol.Minute
	events  []*yardstickEvent
	version protocol.Version
}

func (y *yardstick) start(ctx context.Context) error {
	if y.options.Strategy == ShapedSetback && y.options.Setback == nil {
		found, err := searchSetback(ctx, y.world)
		if err != nil {
			return err
		}
		y.options.Setback = &found
	}
	y.homes = map[int]*yardstickHome{}
	cells := min(y.world.Homes/homesInCell+1, mostCells)
	for i := range cells {
		y.radios = append(y.radios, &radio{})
		if err := y.addCell(y.world.Part(i, cells), y.radios[i]); err != nil {
			return err
		}
	}
	y.openCells()
	return nil
}

func (y *yardstick) client(_, _ string) operator.Client { return y }
func (y *yardstick) called(operator.Client)             {}
func (y *yardstick) fault(int) error                    { return nil }

func (y *yardstick) next() protocol.Instant { return y.waiting.Next() }

func (y *yardstick) work() {
	for y.waiting.Next() <= y.now {
		y.sendPlans(y.waiting.Take())
	}
}

func (y *yardstick) finish(_ context.Context, run *judge.Run) error {
	if setback := y.options.Setback; setback != nil {
		run.Settings = setback.String()
	}
	return nil
}

// Call implements operator.Client.
func (y *yardstick) Call(_ context.Context, call schema.Call) (schema.Event, error) {
	if i := slices.IndexFunc(y.events, func(e *yardstickEvent) bool { return e.Call.RequestID == call.RequestID && e.Call.Name == call.Name }); i >= 0 {
		return y.events[i].Event, nil
	}
	start := protocol.InstantOf(call.Start)
	for _, step := range call.Shape { // it cuts flat, as deep as the deepest step
		call.AskKWPerHome = max(call.AskKWPerHome, step.AskKWPerHome)
	}
	if start < y.now || call.DurationMin < 1 || call.DurationMin > int(protocol.Horizon/2) || call.AskKWPerHome <= 0 {
		return schema.Event{}, schema.Errorf(schema.Invalid, "an event needs a start that is to come, a length of up to 12 hours, and an ask")
	}
	e := &yardstickEvent{Event: schema.Event{ID: protocol.EventID(len(y.events) + 1), Call: call, Decision: schema.Admitted}}
	e.End = (start.Minute() + protocol.Minute(call.DurationMin)).Start().Time()
	y.events = append(y.events, e)
	y.choose(e)
	if e.AdmittedKW < e.AskedKW {
		e.Decision = schema.ScaledDown
	}
	if e.AdmittedKW = min(e.AdmittedKW, e.AskedKW); e.AdmittedKW < call.MinKWPerHome*float64(e.Homes) {
		e.Decision, e.AdmittedKW, e.homes = schema.Refused, 0, nil
	}
	for _, h := range e.homes {
		h.events = append(h.events, e)
		y.sendPlans(h)
	}
	e.admitSteps()
	return e.Event, nil
}

// admitSteps gives each step of a shape the lesser of its ask and the flat cut, and the event their mean.
func (e *yardstickEvent) admitSteps() {
	flat := e.AdmittedKW
	for _, part := range e.Call.Shape {
		step := schema.AnsweredStep{AdmittedKW: min(flat, part.AskKWPerHome*float64(e.Homes))}
		e.Steps = append(e.Steps, step)
		e.AdmittedKW -= (flat - step.AdmittedKW) * float64(part.ForMin) / float64(e.Call.DurationMin)
	}
}

// CallSeries implements operator.Client. Each peak is a call by itself.
func (y *yardstick) CallSeries(ctx context.Context, series schema.Series) (result schema.SeriesResult, err error) {
	result.Events = make([]schema.Event, len(series.Peaks))
	for i := 0; i < len(series.Peaks) && err == nil; i++ {
		result.Events[i], err = y.Call(ctx, series.Peaks[i].Call(series.RequestID))
	}
	return result, err
}

// choose takes homes at random, from those that no other event has at the time, until they add up to the ask, or to the rival's share.
func (y *yardstick) choose(e *yardstickEvent) {
	start, end := e.span()
	var prospects []world.Prospect
	for _, t := range y.world.TransformersIn([]string(e.Call.Scope)) {
		prospects = append(prospects, y.world.Prospects(t, (start+end)/2)...)
	}
	e.Homes = len(prospects)
	e.AskedKW = e.Call.AskKWPerHome * float64(e.Homes)
	stream := chance.New(y.world.Seed).Named("yardstick").For(int(e.ID))
	enough := func(int) bool { return e.AdmittedKW >= e.AskedKW }
	preferred := 0
	if setback := y.options.Setback; setback != nil {
		preferred = spareFirst(prospects)
		enough = func(taken int) bool { return float64(taken) >= setback.Share*float64(e.Homes) }
		defer func() { e.AdmittedKW = max(setback.kwPerHome, 0) * float64(e.Homes) }()
	}
	for i := 0; i < len(prospects) && !enough(i); i++ {
		among := len(prospects)
		if i < preferred {
			among = preferred
		}
		pick := i + stream.Below(among-i)
		prospects[i], prospects[pick] = prospects[pick], prospects[i]
		h := y.home(prospects[i], protocol.Minute(stream.Below(longestDelay+1)))
		if !slices.ContainsFunc(h.events, func(other *yardstickEvent) bool {
			otherStart, otherEnd := other.span()
			return otherStart < end && start < otherEnd
		}) {
			e.homes, e.AdmittedKW = append(e.homes, h), e.AdmittedKW+prospects[i].KW
		}
	}
}

func (y *yardstick) home(prospect world.Prospect, delay protocol.Minute) *yardstickHome {
	number := prospect.Devices[0].Home()
	if y.options.Strategy == AllAtOnce {
		delay = 0
	}
	if y.homes[number] == nil {
		y.homes[number] = &yardstickHome{Prospect: prospect, delay: delay}
	}
	return y.homes[number]
}

// Change implements operator.Client.
func (y *yardstick) Change(_ context.Context, id protocol.EventID, change schema.ChangeRequest) (schema.ChangeResult, error) {
	if int(id) > len(y.events) {
		return schema.ChangeResult{}, schema.Errorf(schema.NotFound, "there is no event %d", id)
	}
	e := y.events[id-1]
	if slices.ContainsFunc(e.Changes, func(made schema.Change) bool { return made.RequestID == change.RequestID }) {
		return schema.ChangeResult{Event: e.Event}, nil
	}
	start, end := e.span()
	soonest := y.now.Minute() + 1
	if end < soonest {
		return schema.ChangeResult{}, schema.Errorf(schema.Conflict, "event %d is over", id)
	}
	if change.Retarget != nil {
		e.Changes = append(e.Changes, schema.Change{RequestID: change.RequestID})
		return schema.ChangeResult{Event: e.Event, Target: &schema.Target{Decision: schema.Refused, Reason: "A yardstick has no target."}}, nil
	}
	end += protocol.Minute(change.ByMin)
	if change.Cancel {
		end = soonest
	}
	e.End = max(end, soonest, start).Start().Time()
	e.Changes = append(e.Changes, schema.Change{RequestID: change.RequestID, AdmittedKW: e.AdmittedKW})
	for _, h := range e.homes {
		y.sendPlans(h)
	}
	return schema.ChangeResult{Event: e.Event}, nil
}

// sendPlans serves a home's next event, and any that starts before that is over. The home's later ones wait,
// so that one override does not free it for days.
func (y *yardstick) sendPlans(h *yardstickHome) {
	now, after := y.now.Minute(), h.delay
	if y.options.Setback != nil {
		after = max(y.options.Setback.Ramp+longestDelay/rampGroups, refillAfter+refillFor)
	}
	var events []*yardstickEvent
	until := now
	for _, e := range slices.SortedFunc(slices.Values(h.events), func(a, b *yardstickEvent) int { return a.Call.Start.Compare(b.Call.Start) }) {
		start, end := e.span()
		if len(events) > 0 && start > until+longestDelay {
			y.waiting.Add(until.Start(), h)
			break
		}
		if start < end && end+after > now {
			events, until = append(events, e), max(until, end+after)
		}
	}
	h.version++
	for _, d := range h.Devices {
		plan := &protocol.Plan{Version: h.version, AdoptBy: max(now+protocol.Horizon, until), FloorBelow: h.FloorBelow, Caps: during(events, h.delay, 0)}
		var setback world.Setback
		if y.options.Setback != nil {
			setback = y.options.Setback.shape(plan, d, h, events)
		} else if d.IsBattery() {
			plan.Discharge = during(events, 0, h.Cover)
		}
		plan.CutEnd, plan.Restart = plan.End(), plan.End()
		for _, r := range y.radios {
			r.offer(y.now, d, plan, setback)
		}
	}
}

// during returns a schedule that has the given value in each of the events, which are in order, and for some minutes after.
func during(events []*yardstickEvent, after protocol.Minute, watts protocol.Watts) protocol.Schedule {
	var schedule protocol.Schedule
	for _, e := range events {
		if start, end := e.span(); end+after > schedule.End() {
			schedule = schedule.Then(max(start, schedule.End()), watts).Then(end+after, protocol.Free)
		}
	}
	return schedule
}

// Events implements operator.Client. A yardstick keeps no record.
func (y *yardstick) Events(context.Context) ([]schema.Event, error) { return nil, nil }

// Reduction implements operator.Client.
func (y *yardstick) Reduction(context.Context, protocol.EventID, schema.ReductionQuery) (schema.Reduction, error) {
	return schema.Reduction{}, schema.Errorf(schema.NotFound, "a yardstick makes no reports")
}

// Protect implements operator.Client.
func (y *yardstick) Protect(context.Context, schema.Protect) (schema.Protection, error) {
	return schema.Protection{}, schema.Errorf(schema.Invalid, "a yardstick knows nothing of transformers")
}

// Derate implements operator.Client. A yardstick takes no notice of the grid.
func (y *yardstick) Derate(context.Context, string, schema.Derate) error { return nil }

// MoveHome implements operator.Client.
func (y *yardstick) MoveHome(context.Context, string, schema.Move) error { return nil }

// UnenrolHome implements operator.Client. The world has already cut the home's links.
func (y *yardstick) UnenrolHome(context.Context, string) error { return nil }

var errNoSuchOrder = schema.Errorf(schema.Invalid, "a yardstick takes no such order")

// Shed implements operator.Client.
func (y *yardstick) Shed(context.Context, string, schema.Shed) (schema.Event, error) {
	return schema.Event{}, errNoSuchOrder
}

// SetFreeze implements operator.Client.
func (y *yardstick) SetFreeze(context.Context, schema.Freeze) error { return errNoSuchOrder }

// SetProgramme implements operator.Client.
func (y *yardstick) SetProgramme(context.Context, schema.Programme) error { return errNoSuchOrder }

// OptOut implements operator.Client.
func (y *yardstick) OptOut(context.Context, string, schema.OptOut) error { return errNoSuchOrder }

// SetMedical implements operator.Client.
func (y *yardstick) SetMedical(context.Context, string, bool) error { return errNoSuchOrder }

// ReleaseHome implements operator.Client.
func (y *yardstick) ReleaseHome(context.Context, string, schema.Release) error { return errNoSuchOrder }
