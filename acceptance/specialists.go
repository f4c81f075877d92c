package main

import (
	"context"
	"errors"
	"math"
	"time"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/client"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// followedAsks, in kW a home, go up and down by turns. The last is a raise from any of them.
var followedAsks = []float64{0.4, 0.15, 0.55, 0.25, 0.5, 0.2}

const lastAsk = 0.8

// specialists work beside the four operators in a plain run.
type specialists struct {
	holder   *operator // calls and changes events on timed holds
	reviser  *operator // moves targets, amends and calls shapes in the busy region
	follower *operator // moves the target of the followed region's event
	viewer   *operator // tries to learn the sampled region's holdout too soon

	followed, sampled protocol.EventID
}

func (r *run) hireSpecialists(ctx context.Context, stormMin int) (*specialists, error) {
	var s specialists
	var errs [4]error
	s.holder, errs[0] = r.hire(ctx, "holder", schema.RoleOperator, timedRegion)
	s.reviser, errs[1] = r.hire(ctx, "reviser", schema.RoleOperator, busyRegion)
	s.follower, errs[2] = r.hire(ctx, "follower", schema.RoleOperator, followedRegion)
	s.viewer, errs[3] = r.hire(ctx, "onlooker", schema.RoleViewer, sampledRegion)
	if err := errors.Join(errs[:]...); err != nil {
		return nil, err
	}
	// Its end is a guess, since the last fault may take minutes to mend. It is cancelled in the calm.
	call := schema.Call{Scope: schema.Scope{r.prefix + followedRegion}, DurationMin: min(stormMin+120, 720), AskKWPerHome: followedAsks[0]}
	s.followed = s.follower.call(ctx, 5, call).ID
	r.note(func(h *audit.History) { h.Followed = s.followed })
	if !r.quick() {
		// A light ask leaves room for a holdout.
		call = schema.Call{Scope: schema.Scope{r.prefix + sampledRegion}, DurationMin: min(max(stormMin*3/4, 10), 180), AskKWPerHome: 0.4}
		s.sampled = s.follower.call(ctx, 5, call).ID
		r.note(func(h *audit.History) { h.Sampled = &audit.Sampled{Event: s.sampled} })
	}
	return &s, nil
}

func (s *specialists) tasks() []task {
	if s == nil {
		return nil
	}
	return []task{s.holder.workOnHolds, s.reviser.revise, s.follow, s.pry}
}

// pause waits for some time on the cluster's clock, and reports whether the storm goes on.
func (o *operator) pause(ctx context.Context, least, most time.Duration, until time.Time) bool {
	return sleep(ctx, min(o.run.clock.real(between(o.random, least, most)), time.Until(until))) && time.Now().Before(until)
}

// workOnHolds goes slowly, since a hold needs minutes of notice and its end moves in rounds.
func (o *operator) workOnHolds(ctx context.Context, until time.Time) {
	for _, t := range o.busy {
		o.takeOn(t)
	}
	o.random.Shuffle(len(o.chores), func(a, b int) { o.chores[a], o.chores[b] = o.chores[b], o.chores[a] })
	for o.pause(ctx, time.Minute, 4*time.Minute, until) {
		events := o.recentEvents()
		switch luck := o.random.Float64(); {
		case len(events) == 0 || luck < 0.15:
			o.call(ctx, 10+o.random.IntN(5), schema.Call{
				Scope: schema.Scope{pick(o.random, o.busy).Feeder, pick(o.random, o.busy).Feeder}, DurationMin: 20 + o.random.IntN(30), AskKWPerHome: pick(o.random, []float64{0.4, 1}),
			})
		case luck < 0.25:
			o.change(ctx, pick(o.random, events).ID, schema.VerbExtend, 5+o.random.IntN(25))
		case luck < 0.35:
			o.change(ctx, pick(o.random, events).ID, schema.VerbShorten, -1-o.random.IntN(15))
		case luck < 0.45:
			o.change(ctx, pick(o.random, events).ID, schema.VerbCancel, 0)
		case luck < 0.55:
			o.retarget(ctx, pick(o.random, events).ID, pick(o.random, []float64{0.1, 1}), 0)
		case luck < 0.9 && len(o.chores) > 0:
			o.chores[0](ctx)
			o.chores = o.chores[1:]
		default:
			o.release(ctx)
		}
	}
}

func (o *operator) revise(ctx context.Context, until time.Time) {
	for o.pause(ctx, 10*time.Second, time.Minute, until) {
		events, now, ask := o.recentEvents(), o.run.clock.now(), pick(o.random, []float64{0.05, 0.2, 0.5, 3})
		if len(events) == 0 || o.random.IntN(8) == 0 {
			o.call(ctx, 8, schema.Call{Scope: schema.Scope{pick(o.random, o.busy).Feeder}, Shape: []schema.AskStep{{ForMin: 15, AskKWPerHome: 0.2}, {ForMin: 30, AskKWPerHome: ask}}})
			continue
		}
		switch event := pick(o.random, events); {
		case event.Call.Start.After(now.Add(3 * time.Minute)):
			o.amendAsk(ctx, event.ID, ask)
		case o.random.IntN(5) == 0:
			o.extendTwice(ctx, event.ID)
		default:
			o.retarget(ctx, event.ID, ask, ask*pick(o.random, []float64{0, 0, 1}))
		}
	}
}

func (o *operator) retarget(ctx context.Context, event protocol.EventID, askKWPerHome, minKWPerHome float64) {
	x := o.begin(schema.VerbRetarget)
	x.Event, x.Call = event, schema.Call{AskKWPerHome: askKWPerHome, MinKWPerHome: minKWPerHome}
	o.sendChange(ctx, x, schema.ChangeRequest{Retarget: &schema.Retarget{AskKWPerHome: askKWPerHome, MinKWPerHome: minKWPerHome}})
}

func (o *operator) amendAsk(ctx context.Context, event protocol.EventID, askKWPerHome float64) {
	x := o.begin(audit.VerbAmend)
	x.Event, x.Call = event, schema.Call{AskKWPerHome: askKWPerHome}
	o.sendChange(ctx, x, schema.ChangeRequest{Amend: &schema.Amendment{AskKWPerHome: askKWPerHome}})
}

// extendTwice sends two extensions that expect the same revision.
func (o *operator) extendTwice(ctx context.Context, event protocol.EventID) {
	status, err := pick(o.random, o.servers).EventStatus(ctx, event)
	for i := 0; i < 2 && err == nil; i++ {
		x := o.begin(schema.VerbExtend)
		x.Event, x.ByMin, x.Expected = event, 5, status.Event.Revision
		o.sendChange(ctx, x, schema.ChangeRequest{ByMin: x.ByMin})
	}
}

func (o *operator) sendChange(ctx context.Context, x *audit.Exchange, change schema.ChangeRequest) {
	change.RequestID = x.RequestID
	o.send(ctx, x, func(server *client.Client) (schema.Event, error) {
		if x.Expected != 0 {
			server = server.Expecting(schema.Version(x.Expected))
		}
		result, err := server.Change(ctx, x.Event, change)
		return result.Event, err
	})
}

func (s *specialists) follow(ctx context.Context, until time.Time) {
	for i := 1; s.follower.pause(ctx, 10*time.Minute, 16*time.Minute, until); i++ {
		s.follower.retarget(ctx, s.followed, followedAsks[i%len(followedAsks)], 0)
	}
}

// close moves the followed event's target once more, now that nothing fails, and then ends its cut. It also calls on timed holds once more, and has two events compete.
func (s *specialists) close(ctx context.Context) {
	o, r := s.follower, s.follower.run
	from := r.clock.now()
	o.retarget(ctx, s.followed, lastAsk, 0)
	s.holder.call(ctx, 20, schema.Call{Scope: schema.Scope{r.prefix + timedRegion}, DurationMin: 30, AskKWPerHome: 1})
	o.contest(ctx)
	r.await(ctx, from.Add(19*time.Minute))
	o.change(ctx, s.followed, schema.VerbCancel, 0)
	r.await(ctx, from.Add(23*time.Minute))
}

// contest has one event give up nearly all of a region and take it back, after a second has been shown that room. The second then asks for it too.
func (o *operator) contest(ctx context.Context) {
	const all, little = 3, 0.05 // kW a home
	call := schema.Call{Scope: schema.Scope{o.run.prefix + contestedRegion}, DurationMin: 40, AskKWPerHome: all}
	first := o.call(ctx, 3, call)
	o.run.await(ctx, first.Call.Start.Add(-time.Minute))
	o.retarget(ctx, first.ID, little, 0)
	call.DurationMin, call.AskKWPerHome = 30, little
	second := o.call(ctx, 3, call)
	o.run.await(ctx, second.Call.Start.Add(2*time.Minute))
	_, _ = pick(o.random, o.servers).Change(ctx, second.ID, schema.ChangeRequest{DryRun: true, Retarget: &schema.Retarget{AskKWPerHome: all}}) // it only looks
	o.retarget(ctx, first.ID, math.Floor(100*first.AdmittedKWPerHome)/100, 0)
	o.retarget(ctx, second.ID, all, 0)
	o.run.note(func(h *audit.History) { h.Contested = []protocol.EventID{first.ID, second.ID} })
}
