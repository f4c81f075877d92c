package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/shard"
)

// freezeSamples tells the book what is known of each home, at the last moment before a plan can act on any.
func (o *Owner) freezeSamples() {
	now := o.now.Minute()
	for _, e := range o.active {
		if min(e.Start, e.ActsFrom) > now+1 || e.ActsFrom == 0 && e.Start > now+1 || e.End <= max(e.Start, now) {
			continue
		}
		for i := range e.Draws {
			if s := o.sections[e.Draws[i].Section]; o.book.AwaitsSample(e.Event, s.stored().Feeder) {
				s.freezeSample(e, &e.Draws[i])
			}
		}
	}
}

// fixStrata tells the book the strata of a section's homes, as soon as that has drawn and its plans are on their way.
func (s *section) fixStrata(e *shard.Event) {
	if draw := e.Draw(s.index); draw != nil && !s.owner.arming() && s.owner.book.AwaitsStrata(e.Event, s.stored().Feeder) {
		s.owner.book.SetStrata(e.Event, s.stored().Feeder, s.drawnFrom(e, draw))
	}
}

// drawnFrom lists the section's homes that an event could leave out.
func (s *section) drawnFrom(e *shard.Event, draw *shard.Draw) *settle.Freezing {
	o, f := s.owner, settle.NewFreezing(draw.Seed, e.Cut(), len(draw.Transformers) > 0)
	for _, t := range s.members {
		for _, i := range o.transformers[t].homes {
			if home := &o.state.Homes[i]; o.state.InScope(&e.Order, t) && o.stratum(home) != "" {
				f.AddHome(home.ID, o.stratum(home), e.LeavesOut(home.ID))
			}
		}
	}
	return f
}

func (s *section) freezeSample(e *shard.Event, draw *shard.Draw) {
	o, feeder, f := s.owner, s.stored().Feeder, s.drawnFrom(e, draw)
	// Once plans have acted, the state of a home tells which group it is in.
	acted := e.ActsFrom != 0 && e.ActsFrom.Start() < o.started
	for _, n := range s.neighbours(&e.Order, nil) {
		if other := o.state.Event(n.order.Event); n.draw != nil && o.hasActed(other) && commitment.Touch(o.disturbance(other), e.Cut()) {
			if acted = true; o.book.InheritSample(e.Event, other.Event, feeder, f) {
				s.totalledAt = 0
				return
			}
		}
	}
	o.models.Foresee(feeder, o.now, func(device *forecast.Foresight) { f.AddDevice(o.state.Devices[device.Slot].Home, device, acted) })
	o.book.SetSample(e.Event, feeder, f)
	s.totalledAt = 0
}

// narrowSamples takes out of each comparison what other orders have since spoilt. That goes by what they may do and not by
// what they have done, so the rest of the holdout is as random as it was.
func (s *section) narrowSamples() {
	o, now, feeder := s.owner, s.owner.now.Minute(), s.stored().Feeder
	for _, e := range slices.Concat(o.recent, o.active) {
		draw := e.Draw(s.index)
		if draw == nil || now < e.Start || now > e.End+commitment.Rebound {
			continue
		}
		if draw.Narrowed && now <= e.End {
			for _, t := range s.members {
				o.book.DropFromSample(e.Event, feeder, o.homeIDs(t), e.LeavesOut)
			}
		}
		if now <= e.End && e.Replaces != 0 {
			o.book.DropFromSample(e.Event, feeder, s.inheritors(e), nil)
		}
		sofar := commitment.Span{From: e.Start, Until: min(now+1, e.End)}
		for _, t := range s.members {
			// Where turns would have been needed, cut neighbours give a home that is left out room that it would not have had.
			eased := len(draw.Transformers) == 0 && o.protectsIn(t, sofar) && o.models.WouldGiveTurns(o.state.Transformers[t].ID, sofar)
			if now <= e.End && (s.limitedWhole(sofar) || eased) {
				o.book.DropFromSample(e.Event, feeder, o.homeIDs(t), nil)
			}
		}
		for _, n := range s.neighbours(&e.Order, nil) {
			other := o.state.Event(n.order.Event)
			if o.hasActed(other) && commitment.Touch(o.disturbance(other), e.Cut()) {
				s.narrowBeside(e, other, n.draw != nil)
			}
		}
	}
}

// inheritors returns the homes that make an amendment's cut by their old plans. They never heard of it, so the draw had no say in what they do.
func (s *section) inheritors(e *shard.Event) (homes []string) {
	o := s.owner
	for _, t := range s.members {
		for _, i := range o.transformers[t].homes {
			if home := &o.state.Homes[i]; slices.ContainsFunc(home.Devices, e.Inherited.Has) {
				homes = append(homes, home.ID)
			}
		}
	}
	return homes
}

// narrowBeside takes out of an event's comparison the homes that another may use, which has left out some or none.
func (s *section) narrowBeside(e, other *shard.Event, leavesOut bool) {
	o, feeder := s.owner, s.stored().Feeder
	during := max(other.ActsFrom, other.Start-commitment.Preheat) < e.End
	for _, t := range s.members {
		switch homes := o.homeIDs(t); {
		case !o.state.InScope(&other.Order, t):
		case !during:
			if slices.ContainsFunc(homes, func(home string) bool { return e.LeavesOut(home) && !other.LeavesOut(home) }) && other.Shed == "" {
				o.book.EndSample(e.Event, feeder)
			}
		case leavesOut:
			o.book.DropFromSample(e.Event, feeder, homes, other.LeavesOut)
		default:
			o.book.DropFromSample(e.Event, feeder, homes, nil)
		}
	}
}

func (o *Owner) homeIDs(transformer int32) []string {
	ids := make([]string, len(o.transformers[transformer].homes))
	for i, home := range o.transformers[transformer].homes {
		ids[i] = o.state.Homes[home].ID
	}
	return ids
}
