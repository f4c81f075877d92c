// Package season holds the rules of a programme: how often a home may be called on, and what it is paid.
package season

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Limits bound what one home is asked for in a season. Zero is no bound.
// An event counts in full on the day on which it starts.
type Limits struct {
	// Days has the season's first minute, each local midnight within it, and its end. No replica then needs a time zone's rules.
	Days       []protocol.Minute `wire:"1,delta"`
	Events     int32             `wire:"2"`
	Minutes    protocol.Minute   `wire:"3"`
	DayEvents  int32             `wire:"4"`
	DayMinutes protocol.Minute   `wire:"5"`
}

// Season returns the minutes in which an event of the season starts.
func (l *Limits) Season() grid.Span { return grid.Span{From: l.Days[0], Until: l.Days[len(l.Days)-1]} }

// Has reports whether a minute is in the season.
func (l *Limits) Has(m protocol.Minute) bool { return within(l.Season(), m) }

// Any reports whether there is a bound at all.
func (l *Limits) Any() bool {
	return l.Events != 0 || l.Minutes != 0 || l.DayEvents != 0 || l.DayMinutes != 0
}

func (l *Limits) dayOf(m protocol.Minute) grid.Span {
	next, _ := slices.BinarySearch(l.Days, m+1)
	return grid.Span{From: l.Days[next-1], Until: l.Days[next]}
}

func within(span grid.Span, m protocol.Minute) bool { return span.From <= m && m < span.Until }

// Use is the events that one home has served or is booked for. A nil Use has no limits.
type Use struct {
	// Seasons do not overlap.
	Seasons []Limits
	parts   []part
	// rests has the events that go on with a counted one. They add their minutes only.
	rests []protocol.EventID
}

// part is one event, or several that are long past.
type part struct {
	event   protocol.EventID
	start   protocol.Minute
	minutes protocol.Minute
	events  int32
}

// SeasonOf returns the limits of an event that starts in some minute, or nil.
func SeasonOf(seasons []Limits, start protocol.Minute) *Limits {
	for i := range seasons {
		if seasons[i].Has(start) {
			return &seasons[i]
		}
	}
	return nil
}

// Add counts an event, whether or not it fits. Those from before longAgo only add to their season's total, which keeps a Use small.
func (u *Use) Add(event protocol.EventID, cut grid.Span, longAgo protocol.Minute) {
	added := part{event, cut.From, cut.Until - cut.From, 1}
	if slices.Contains(u.rests, event) {
		added.events = 0
	}
	if n := len(u.parts) - 1; n >= 0 && max(cut.From, u.parts[n].start) < longAgo && SeasonOf(u.Seasons, cut.From) == SeasonOf(u.Seasons, u.parts[n].start) {
		added.minutes, added.events, u.parts = added.minutes+u.parts[n].minutes, u.parts[n].events+added.events, u.parts[:n]
	}
	u.parts = append(u.parts, added)
}

// Forget takes out some events, which must not be long past.
func (u *Use) Forget(events []protocol.EventID) {
	u.parts = slices.DeleteFunc(u.parts, func(p part) bool { return slices.Contains(events, p.event) })
}

// Has reports whether an event is counted already.
func (u *Use) Has(event protocol.EventID) bool {
	return event != 0 && slices.ContainsFunc(u.parts, func(p part) bool { return p.event == event })
}

// Sum adds up the events that start in a span, but for one.
func (u *Use) Sum(span grid.Span, but protocol.EventID) (events int32, minutes protocol.Minute) {
	for _, p := range u.parts {
		if within(span, p.start) && (but == 0 || p.event != but) {
			events, minutes = events+p.events, minutes+p.minutes
		}
	}
	return events, minutes
}

// Room returns how long a cut that starts in some minute may be, beside the home's other events. It is at most a day.
func (u *Use) Room(event protocol.EventID, start protocol.Minute) protocol.Minute {
	room := protocol.Horizon
	limits := SeasonOf(u.Seasons, start)
	if limits == nil {
		return room
	}
	bound := func(span grid.Span, mostEvents int32, mostMinutes protocol.Minute) {
		events, minutes := u.Sum(span, event)
		if mostEvents != 0 && events >= mostEvents && !slices.Contains(u.rests, event) {
			room = 0
		} else if mostMinutes != 0 {
			room = min(room, max(0, mostMinutes-minutes))
		}
	}
	bound(limits.Season(), limits.Events, limits.Minutes)
	bound(limits.dayOf(start), limits.DayEvents, limits.DayMinutes)
	return room
}

// Allows reports whether the home may serve an event. One that is counted stays allowed, so that no promise is taken back.
func (u *Use) Allows(event protocol.EventID, cut grid.Span) bool {
	return u == nil || u.Has(event) || cut.Until-cut.From <= u.Room(event, cut.From)
}

// With returns a Use that counts an event too. The receiver is left as it is.
func (u *Use) With(event protocol.EventID, cut grid.Span) *Use {
	if u.Has(event) {
		return u
	}
	more := &Use{u.Seasons, slices.Clip(u.parts), u.rests}
	more.Add(event, cut, 0)
	return more
}

// Without returns a Use that does not count an event. The receiver is left as it is.
func (u *Use) Without(event protocol.EventID) *Use {
	if !u.Has(event) {
		return u
	}
	return &Use{u.Seasons, slices.DeleteFunc(slices.Clone(u.parts), func(p part) bool { return p.event == event }), u.rests}
}

// Continued returns a Use in which an event is the rest of one that is counted. The receiver is left as it is.
func (u *Use) Continued(rest protocol.EventID) *Use {
	return &Use{u.Seasons, slices.Clip(u.parts), append(slices.Clip(u.rests), rest)}
}
