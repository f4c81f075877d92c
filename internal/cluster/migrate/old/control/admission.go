package control

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/internal/cluster/migrate/old/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// maxNotice is how far ahead an event may start, and maxCut how long it may last with all its extensions.
	maxNotice = protocol.Horizon
	maxCut    = protocol.Horizon / 2
	// maxPending bounds the calls that wait for a decision.
	maxPending = 64
	// An offer this close to the ask differs from it only by rounding.
	wholeAskPerMille = 995
)

// Call records a call as a pending event. The coordinator then has it decided.
// Make it with CallCommand or ShedCommand.
type Call struct {
	schema.Call
	// Shed, if not empty, names the one transformer on which to cut all that can be cut, at once.
	Shed string
}

func (k *Call) apply(s *State, c *Command) (Outcome, error) {
	call := *k
	if k.Shed != "" {
		call.Start = (c.At.Minute() + 1).Start().Time()
	}
	call.Start = call.Start.UTC()
	order, reach, err := s.OrderFor(call, c.At, maxNotice)
	if err != nil {
		return Outcome{}, err
	}
	if n := len(s.Events); n >= maxPending && s.Events[n-maxPending].Decision == schema.Pending {
		return Outcome{}, schema.Errorf(schema.Unavailable, "%d calls are already waiting for a decision; try again shortly", maxPending)
	}
	s.LastEvent++
	order.Event = s.LastEvent
	s.Events = append(s.Events, &Event{
		Order: order, Call: call, Shards: reach.Shards, Homes: reach.Homes, Decision: schema.Pending,
		Revisions: []Revision{{RequestID: c.RequestID, By: c.By, At: c.At, End: order.End}},
	})
	row := Action{Verb: schema.VerbShed, Event: order.Event, Transformer: k.Shed, Detail: fmt.Sprintf("for %d minutes", k.DurationMin)}
	if k.Shed == "" {
		row.Verb, row.Detail = schema.VerbCall, fmt.Sprintf("%.3f kW a home from %s, for %d minutes from %v",
			k.AskKWPerHome, cmp.Or(strings.Join(k.Scope, ", "), "the whole fleet"), k.DurationMin, readable(order.Start))
	}
	s.note(c, row)
	return Outcome{Event: order.Event, Revision: 1}, nil
}

// OrderFor checks a call that may start up to notice ahead, and returns what it would ask of which shards. The order has no event id.
func (s *State) OrderFor(call Call, now protocol.Instant, notice protocol.Minute) (shard.Order, Reach, error) {
	reach, err := s.reachOf(call)
	if err != nil {
		return shard.Order{}, Reach{}, err
	}
	start := protocol.InstantOf(call.Start)
	order := shard.Order{
		Revision: 1, Start: start.Minute(), End: start.Minute() + protocol.Minute(call.DurationMin),
		Feeders: reach.Feeders, Shed: call.Shed, AskPerHome: protocol.WattsOf(call.AskKWPerHome), CeilingPct: int32(math.Round(call.ReboundCeilingPct)),
	}
	switch {
	case start < now.Minute().Start():
		err = schema.Errorf(schema.Invalid, "the start has passed, by %s; choose a later one", schema.Count(max(1, int(now.Minute()-order.Start)), "minute"))
	case start > (now.Minute() + notice).Start():
		err = schema.Errorf(schema.Invalid, "the start is over %d hours ahead; ask again nearer the time", notice/60)
	case start != order.Start.Start():
		err = schema.Errorf(schema.Invalid, "the start must be on a whole minute")
	case call.DurationMin < 1 || call.DurationMin > int(maxCut):
		err = schema.Errorf(schema.Invalid, "an event lasts from 1 to %d minutes", maxCut)
	case call.AskKWPerHome > MostAsked.KW(): // on the float, since an overflowing conversion differs between processors
		err = schema.Errorf(schema.Invalid, "the ask must be at most %g kW a home", MostAsked.KW())
	case call.Shed == "" && order.AskPerHome < 1:
		err = schema.Errorf(schema.Invalid, "the ask must be at least 0.001 kW a home")
	case call.MinKWPerHome > call.AskKWPerHome:
		err = schema.Errorf(schema.Invalid, "the minimum is above the ask; lower the one or raise the other")
	case reach.Homes == 0:
		err = schema.Errorf(schema.Invalid, "no enrolled home is in scope; import a fleet, or widen the scope")
	}
	return order, reach, err
}

func (s *State) reachOf(call Call) (Reach, error) {
	if call.Shed == "" {
		return s.Directory.Resolve(call.Scope)
	}
	t, to, err := s.Directory.Transformer(call.Shed)
	if err != nil {
		return Reach{}, err
	}
	homes := int(s.Directory.Transformers.get(t.ID).Homes)
	return Reach{Transformers: 1, Homes: homes, Feeders: []string{t.Feeder}, Shards: []grid.Shard{to}}, nil
}

// pending returns the oldest undecided event, or nil. Events are decided one at a
// time, because each must be planned on top of the last, and a reservation cannot be built upon.
func (s *State) pending() *Event {
	var oldest *Event
	for _, e := range slices.Backward(s.Events) {
		if e.Decision != schema.Pending {
			break
		}
		oldest = e
	}
	return oldest
}

// Decide settles the oldest pending event from the shards' offers. Only the coordinator makes one.
type Decide struct {
	Event protocol.EventID
	// Round counts the raises before the offers. Those of an earlier round are void.
	Round int
	Yield Yield
	// Missing counts the shards that made no offer in time. They promise nothing.
	Missing int
	// Limits can run to a megabyte, so the state does not keep them. The host may, if the outcome names the event.
	Limits Limits
}

// Limits says why transformers gave less than they were asked for.
type Limits []schema.Limit

func (d *Decide) apply(s *State, c *Command) (Outcome, error) {
	e := s.pending()
	if e == nil || e.Order.Event != d.Event || e.Raises != d.Round {
		return Outcome{}, nil
	}
	e.Decision, e.Reason = d.judge(e, s.Freeze.Frozen, c.At.Minute())
	var verdict shard.Change = &shard.Abort{Event: d.Event}
	if e.Decision != schema.Refused {
		verdict = &shard.Release{Order: e.Order}
		yield := &e.revision(1).Yield
		if *yield = d.Yield; e.Order.Shed == "" {
			yield.FirmWatts = min(yield.FirmWatts, e.round().askedWatts())
		}
	}
	for _, to := range e.Shards {
		s.send(&Command{By: e.revision(1).By}, to, verdict)
	}
	// The call's row in the record gains its answer.
	for i := len(s.Actions) - 1; i >= 0; i-- {
		if row := &s.Actions[i]; row.Event == d.Event {
			row.Detail += fmt.Sprintf("; %s, with %.1f kW promised", strings.ReplaceAll(string(e.Decision), "_", " "), kilowatts(e.revision(1).Yield.FirmWatts))
			break
		}
	}
	return Outcome{Event: d.Event, Revision: 1}, nil
}

func (d *Decide) judge(e *Event, frozen bool, now protocol.Minute) (schema.Decision, string) {
	firm, minimum := d.Yield.FirmWatts, e.round().minimumWatts()
	perHome := kilowatts(firm) / float64(e.Homes)
	switch {
	case frozen:
		return schema.Refused, "New plans are frozen."
	case now >= e.Order.End:
		return schema.Refused, "The event was over before it could be decided."
	case firm <= 0 && (e.Order.Shed == "" || d.Yield.PlannedHomes == 0):
		return schema.Refused, "No reduction can be promised" + d.causes()
	case firm < minimum:
		return schema.Refused, fmt.Sprintf("Only %.3f kW a home can be promised, below the minimum of %.3f", perHome, e.Call.MinKWPerHome) + d.causes()
	case firm*1000 < e.round().askedWatts()*wholeAskPerMille:
		return schema.ScaledDown, fmt.Sprintf("Only %.3f of the %.3f kW a home can be promised", perHome, e.Call.AskKWPerHome) + d.causes()
	}
	return schema.Admitted, ""
}

// causes ends a sentence with the limits that bound, the commonest first.
func (d *Decide) causes() string {
	counts := d.Limits.ByReason()
	var parts []string
	for _, reason := range slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) }) {
		parts = append(parts, fmt.Sprintf("on %s, %s", schema.Count(counts[reason], "transformer"), schema.ExplainReason(reason)))
	}
	if d.Missing > 0 {
		parts = append(parts, schema.Count(d.Missing, "shard")+" made no offer in time")
	}
	if len(parts) == 0 {
		return "."
	}
	return ": " + strings.Join(parts, "; ") + "."
}

// ByReason counts the transformers that each reason limited.
func (l Limits) ByReason() map[string]int {
	counts := map[string]int{}
	for i := range l {
		counts[l[i].Reason]++
	}
	return counts
}

// Code implements codec.Coder.
func (k *Call) Code(c *codec.Codec) {
	codec.String(c, &k.RequestID)
	codec.String(c, &k.Name)
	codec.Slice(c, &k.Scope, codec.String)
	start := protocol.InstantOf(k.Start)
	if codec.Int(c, &start); c.Reading() {
		k.Start = start.Time()
	}
	codec.Int(c, &k.DurationMin)
	codec.Float64(c, &k.AskKWPerHome)
	codec.Float64(c, &k.MinKWPerHome)
	codec.Float64(c, &k.ReboundCeilingPct)
	codec.String(c, &k.Shed)
}

// Code implements codec.Coder.
func (d *Decide) Code(c *codec.Codec) {
	codec.Int(c, &d.Event)
	codec.Int(c, &d.Round)
	d.Yield.Code(c)
	codec.Int(c, &d.Missing)
	d.Limits.Code(c)
}

// Code implements codec.Coder.
func (l *Limits) Code(c *codec.Codec) {
	codec.Slice(c, l, func(c *codec.Codec, limit *schema.Limit) {
		codec.String(c, &limit.Transformer)
		codec.String(c, &limit.Feeder)
		codec.Float64(c, &limit.AskedKW)
		codec.Float64(c, &limit.OfferedKW)
		codec.String(c, &limit.Reason)
		codec.String(c, &limit.Detail)
	})
}
