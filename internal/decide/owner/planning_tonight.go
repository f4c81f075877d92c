package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Tonight's list plans a day of turns for every home, which no screen can wait for. So each section keeps its part. See journal/tonights-list.md.
const (
	// A part is worked out again once it is tonightLife old, until nobody has asked for tonightWanted.
	tonightLife, tonightWanted = 15 * protocol.OneMinute, 25 * protocol.Hour
)

// tonight is a section's part of the list.
type tonight struct {
	askedAt protocol.Instant
	errand  *Errand
	// The rest is as it was last worked out. at is zero until then.
	at        protocol.Instant
	basis     tonightBasis
	overloads schema.Overloads
	loads     []SectionLoad
}

// tonightBasis changes with whatever an operator would expect to see in the list at once.
type tonightBasis struct {
	planner               *planner.Crew
	section, transformers uint64
	settings              shard.Version
	forecasts             int
}

func (s *section) tonightBasis() tonightBasis {
	b := tonightBasis{planner: s.planner, section: s.stored().Basis, settings: s.owner.state.SettingsVersion, forecasts: s.owner.forecasts}
	for _, t := range s.members {
		b.transformers += s.owner.state.Transformers[t].Basis
	}
	return b
}

// tonight answers an OverloadQuery from the parts that are kept, and has those renewed that are missing or out of date.
func (o *Owner) tonight(r *Request) *job {
	q := r.Query.Overloads
	sections := slices.DeleteFunc(slices.Clone(o.sections), func(s *section) bool { return s.limitsOf(&q.Order) == nil })
	if slices.ContainsFunc(sections, func(s *section) bool { return len(s.limitsOf(&q.Order)[0].Only) < s.Len() }) {
		return o.foresee(r) // a region can have part of a feeder
	}
	return &job{id: r.ID, step: func() (bool, *Reply) {
		for _, s := range sections {
			t := &s.protection.tonight
			if t.askedAt = o.now; t.basis != s.tonightBasis() {
				s.renewTonight()
			}
		}
		return false, &Reply{View: sumTonight(sections, q.Limit)}
	}}
}

func sumTonight(sections []*section, limit int) *View {
	view, parts := new(View), make([]schema.Overloads, len(sections))
	for i, s := range sections {
		t := &s.protection.tonight
		parts[i], view.Loads = t.overloads, append(view.Loads, t.loads...)
		if parts[i].List = parts[i].List[:min(len(parts[i].List), limit)]; t.basis != s.tonightBasis() {
			parts[i].Pending = s.Len()
		}
	}
	view.Overloads = SumOverloads(parts, limit)
	return view
}

// renewTonight has the section's part worked out, unless that is in hand.
func (s *section) renewTonight() {
	o, t := s.owner, &s.protection.tonight
	if t.errand.open() {
		return
	}
	t.errand = s.start(Preview, &Errand{begin: func(errand *Errand) (work, then func()) {
		next := tonight{at: o.now, basis: s.tonightBasis(), overloads: schema.Overloads{AsOf: o.now.Time()}}
		work, sum := s.foresee(errand, &OverloadQuery{Order: protection.Order{From: o.now.Minute(), Until: protection.Standing}}, &next.overloads, &next.loads)
		return work, func() {
			if sum != nil {
				sum()
			}
			slices.SortFunc(next.overloads.List, schema.CompareOverloads)
			next.askedAt = t.askedAt
			*t = next
		}
	}})
}

// keepTonight renews the parts that have aged, one at a time, and forgets those that nobody wants.
func (o *Owner) keepTonight() {
	for _, s := range o.sections {
		switch t := &s.protection.tonight; {
		case t.errand.open():
			return
		case t.at == 0:
		case o.elapsed(t.askedAt, tonightWanted):
			*t = tonight{}
		case o.elapsed(t.at, tonightLife) || t.at.Sub(o.started) < firstHearing && o.elapsed(o.started, protocol.OneMinute):
			s.renewTonight()
			return
		}
	}
}
