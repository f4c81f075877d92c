package cluster

import (
	"context"
	"fmt"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// shift is an office that does everything an operator can, at random, and holds the dispatcher to its answers.
type shift struct {
	*office
	watch    *inForce
	promises promises
	// rows are the utility's own records, which it imports whole.
	rows grid.Fleet
	// bare means that requests carry an id only where they must.
	bare     bool
	requests int
	// subjects holds what has been asked about each thing that can be set and set back.
	subjects map[string]*subject
}

type subject struct {
	// latest numbers the last request. The office stops repeating earlier ones, but cannot recall them.
	latest int
	duties []*duty
}

// planShift chooses a random subset of the actions, so that some come often.
func (o *office) planShift(watch *inForce) {
	s := &shift{
		office: o, watch: watch, promises: promises{inForce: watch, scopes: map[*event]scope{}}, rows: o.world.Fleet(o.world.TransformersIn(nil)),
		bare: o.chance(0.3), subjects: map[string]*subject{},
	}
	s.promises.nameplates = s.rows.Devices
	o.at(2, 10, s.callTonight)
	actions := o.someOf(0.5, []func(){
		s.callTonight, s.callTomorrow, s.extend, s.retarget, s.shorten, s.cancel, s.cancel, s.shed, s.release, s.optOut, s.optIn,
		s.flagMedical, s.reimport, s.unenrol, s.derate, s.rerate, s.move, s.rename, s.revoke, s.freeze,
	})
	if watch.actions != nil {
		actions = watch.actions(s)
	}
	latest := pick[millis](o.simulation, 50, 110)
	for range pick(o.simulation, 6, 12, 20) {
		if action := pick(o.simulation, actions...); action != nil {
			o.at(8, latest, action)
		}
	}
	if o.chance(0.3) {
		o.at(0, 15, func() { s.pollPreviews(o.now + 60*second) })
	}
}

func (s *shift) rushed() []func() {
	return []func(){s.callNow, s.callNow, s.callNext, s.extendAtOnce, s.extendAtOnce, s.shed, s.rename}
}

func (s *shift) overtaken() []func() {
	both := func() {
		s.callTonight()
		s.after(s.between(0, second/10), s.shed)
	}
	return []func(){both, both, s.cancel, s.cancel}
}

func (s *shift) newID(kind string) string {
	s.requests++
	return fmt.Sprintf("%s-%d", kind, s.requests)
}

// under returns a request that carries conditions.
func under(conditions schema.Conditions, ask request) request {
	return func(ctx context.Context, b *backend.Backend) error {
		return ask(api.WithArrival(ctx, api.Arrival{Conditions: conditions, OwnIDs: true}), b)
	}
}

// ask makes a request until it is answered or no longer wanted. If it has an id, a copy may turn up long after.
func (s *shift) ask(id string, ask request, wanted func() bool, confirmed func()) {
	s.note("ask", id)
	var conditions schema.Conditions
	if !s.bare {
		conditions.RequestID = id
	}
	ask = under(conditions, ask)
	s.submitWhile(id, ask, wanted, func(err error) {
		if err != nil {
			return
		}
		if confirmed(); !s.bare && s.chance(0.3) {
			s.after(s.between(0, 30*second), func() {
				s.note("repeat", id)
				s.send(ask, func(error) {})
			})
		}
	})
}

func always() bool { return true }

// about starts a request about a subject, and returns whether it is still the latest.
func (s *shift) about(name string) (about *subject, latest func() bool) {
	if s.subjects[name] == nil {
		s.subjects[name] = new(subject)
	}
	about = s.subjects[name]
	about.latest++
	number := about.latest
	return about, func() bool { return about.latest == number }
}

func (t *subject) lapse() {
	for _, u := range t.duties {
		u.lapsed = true
	}
}

// set asks for a subject to be as duty requires.
func (s *shift) set(name, id string, ask request, duty func() *duty) {
	about, latest := s.about(name)
	s.ask(id, ask, latest, func() {
		if latest() {
			about.duties = append(about.duties, duty())
		}
	})
}

// setBack lifts what was asked of a subject, and soon after asks for it again. The first
// request may be held up on its way to a server, in which case it names the version that it saw.
func (s *shift) setBack(name, id string, version func(context.Context, *backend.Backend) (schema.Version, error), ask request, again func()) {
	about, latest := s.about(name)
	about.lapse()
	if p := pick(s.simulation, s.processes()...); p != nil && s.chance(0.4) {
		s.overtake(p, ask, again)
		return
	}
	if s.chance(0.7) {
		s.soon(again)
	}
	if s.bare || s.chance(0.5) {
		s.ask(id, ask, latest, func() {})
		return
	}
	var seen schema.Version
	s.submitWhile(id+" reads", func(ctx context.Context, b *backend.Backend) error {
		read, err := version(ctx, b)
		if err == nil && latest() {
			seen = read
		}
		return err
	}, latest, func(err error) {
		if err == nil && latest() {
			late := under(schema.Conditions{RequestID: id, ExpectedVersion: seen}, ask)
			s.after(s.between(0, 15*second), func() {
				s.note("held up", id)
				s.send(late, func(error) {})
			})
		}
	})
}

// overtake has a bare request reach a server just as that stands still, and makes a later one meanwhile.
func (s *shift) overtake(p *process, ask request, later func()) {
	lasts := s.between(second/2, 4*second)
	s.note("pause", p.name, "with a request")
	p.pause(lasts)
	s.disturbed = max(s.disturbed, s.now+lasts)
	s.sendTo(p, ask, func(error) {})
	s.after(s.between(1, lasts/2), later)
}

// soon does something within a few minutes.
func (s *shift) soon(f func()) {
	minute := s.clock().Sub(s.world.Start) / protocol.OneMinute
	s.at(minute+1, minute+8, f)
}

// pollPreviews is viewers' scripts, which ask more often than they can be answered.
func (s *shift) pollPreviews(until millis) {
	if s.now >= until {
		return
	}
	request := schema.PreviewRequest{Scope: schema.Scope{s.rows.Transformers[0].Feeder}, Start: (s.clock().Minute() + 180).Start().Time(), DurationsMin: []int{60}}
	s.send(func(ctx context.Context, b *backend.Backend) error {
		_, err := b.Preview(ctx, request)
		return err
	}, func(err error) {
		if err == nil {
			s.counts["preview"]++
		}
	})
	s.after(second/12, func() { s.pollPreviews(until) })
}
