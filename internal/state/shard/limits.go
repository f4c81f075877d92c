package shard

import (
	"reflect"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/season"
	"northmere.example/rebound/protocol"
)

// UseOf returns what a home has used of its programmes' limits, or nil if none has any.
func (s *State) UseOf(home *Home, now protocol.Minute) *season.Use {
	if !slices.ContainsFunc(s.Seasons, func(l season.Limits) bool { return l.Any() }) {
		return nil
	}
	return s.Served(home, now)
}

// Served counts the events for which a home has had a plan. It then counts those to come, in the order of their calls and as far as
// the limits allow, since they may have no plans yet and a later call must not take what they were promised. A shed is an emergency, and free.
func (s *State) Served(home *Home, now protocol.Minute) *season.Use {
	return s.served(home, now, nil)
}

// served is Served, with later ends for some events than this shard may have heard of.
func (s *State) served(home *Home, now protocol.Minute, ends map[protocol.EventID]protocol.Minute) *season.Use {
	cut := func(e *Event) grid.Span {
		span := grid.Span(e.Cut())
		span.Until = max(span.Until, ends[e.Event])
		return span
	}
	use := &season.Use{Seasons: s.Seasons}
	var ahead []*Event
	var replaced []protocol.EventID // their cancels may come a moment after the events that take their places
	for _, e := range s.Events {
		if e.Replaces != 0 && e.Stage == Admitted {
			replaced = append(replaced, e.Replaces)
		}
	}
	for _, e := range s.Events {
		if first := s.Event(e.Continues); first != nil && s.limited(first) && slices.ContainsFunc(home.Devices, first.Planned.Has) {
			use = use.Continued(e.Event)
		}
		switch {
		case !s.limited(e) || slices.Contains(replaced, e.Event) || s.leftBefore(e, home):
		case slices.ContainsFunc(home.Devices, e.Planned.Has), e.End <= now && slices.ContainsFunc(home.Devices, e.Inherited.Has):
			use.Add(e.Event, cut(e), now-2*protocol.Horizon)
		case slices.ContainsFunc(home.Devices, e.Inherited.Has): // to count it whatever the limits say would let the planner book it too
			ahead = append(ahead, e)
		case s.books(e, home, now) && s.InScope(&e.Order, home.Behind()) && !home.Medical && !home.OptOuts.Overlaps(e.Start, e.End):
			ahead = append(ahead, e)
		}
	}
	for _, e := range ahead {
		if use.Allows(e.Event, grid.Span(e.Cut())) {
			use.Add(e.Event, cut(e), 0)
		}
	}
	return use
}

// leftBefore reports whether a home was unenrolled before an event's cut began, which withdrew any plan that it had for it.
func (s *State) leftBefore(e *Event, home *Home) bool {
	return home.Standing != Enrolled && s.Level.Has(wire.Format6) && !slices.ContainsFunc(home.Devices, func(slot grid.Slot) bool {
		retired := s.Devices[slot].Retired
		return retired == 0 || retired > e.Start.Start()
	})
}

// books reports whether an event's promise may rest on a home that has no plan for it yet.
func (s *State) books(e *Event, home *Home, now protocol.Minute) bool {
	if !s.Level.Has(wire.Format6) {
		return e.End > now
	}
	return e.Start > now && s.restsOn(e, home)
}

func (s *State) restsOn(e *Event, home *Home) bool {
	c := e.Commitment(s.Transformers[home.Behind()].Section)
	return home.Standing == Enrolled && slices.ContainsFunc(home.Devices, func(slot grid.Slot) bool {
		if c == nil {
			return true
		}
		_, unneeded := slices.BinarySearch(c.Unneeded, slot)
		return !unneeded
	})
}

// setSeasons takes new limits, which void the offers and plans that were made under the old.
func (a *applier) setSeasons(seasons []season.Limits) {
	same := slices.EqualFunc(a.Seasons, seasons, func(old, next season.Limits) bool { return reflect.DeepEqual(old, next) })
	for i := 0; !same && a.Level.Has(wire.Format6) && i < len(a.Sections); i++ {
		a.Sections[i].Basis++
	}
	a.Seasons = seasons
}

func (s *State) limited(e *Event) bool {
	return e.Stage == Admitted && e.Start < e.End && e.Shed == "" && season.SeasonOf(s.Seasons, e.Start) != nil
}

// Spared reports whether its programme's limits keep a home out of an event.
func (s *State) Spared(home *Home, e *Event, now protocol.Minute) bool {
	return s.limited(e) && !slices.ContainsFunc(home.Devices, e.Planned.Has) && !s.UseOf(home, now).Allows(e.Event, grid.Span(e.Cut()))
}

// LostToLimits reports whether an event was promised on a home that a lowered limit now keeps out of it.
func (s *State) LostToLimits(home *Home, e *Event, now protocol.Minute) bool {
	return s.restsOn(e, home) && s.Spared(home, e, now)
}

// longestSeason is also how long after an event a season can still be given dates that include it.
const longestSeason = 367 * protocol.Horizon

// countsOn reports whether an event's roll is still needed, for the limits of a season that has not ended by some minute.
func (s *State) countsOn(e *Event, now protocol.Minute) bool {
	if s.Level.Has(wire.Format6) && e.cuts() && e.Shed == "" && now < e.Start+longestSeason {
		return true
	}
	limits := season.SeasonOf(s.Seasons, e.Start)
	return limits != nil && now < limits.Season().Until
}

// Overstayers counts the homes in an event that would pass a limit if it ended at some minute, and returns the latest end that suits them all.
// Ends are those of the control group, which may have extensions that are still on their way here.
func (s *State) Overstayers(e *Event, end, now protocol.Minute, ends map[protocol.EventID]protocol.Minute) (homes int, latest protocol.Minute) {
	latest = end
	for i := 0; s.limited(e) && i < len(s.Homes); i++ {
		use := s.served(&s.Homes[i], now, ends)
		if s.Homes[i].Standing != Enrolled || !use.Has(e.Event) {
			continue
		}
		if limit := e.Start + use.Room(e.Event, e.Start); limit < end {
			homes, latest = homes+1, min(latest, limit)
		}
	}
	return homes, latest
}
