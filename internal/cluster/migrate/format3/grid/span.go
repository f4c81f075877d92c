package grid

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// Span is the minutes from From up to, but not including, Until.
type Span struct {
	From  protocol.Minute `wire:"1"`
	Until protocol.Minute `wire:"2"`
}

// Overlaps reports whether two spans share a minute.
func (s Span) Overlaps(other Span) bool { return max(s.From, other.From) < min(s.Until, other.Until) }

// Spans are in order, and none is empty or overlaps another. Copies of a row share them, so they are never changed in place.
type Spans []Span

// Next returns the first span that includes a minute or comes after it.
func (s Spans) Next(from protocol.Minute) (Span, bool) {
	if i := slices.IndexFunc(s, func(span Span) bool { return span.Until > from }); i >= 0 {
		return s[i], true
	}
	return Span{}, false
}

// Overlaps reports whether any span includes one of the minutes from from up to until.
func (s Spans) Overlaps(from, until protocol.Minute) bool {
	next, found := s.Next(from)
	return found && next.Overlaps(Span{from, until})
}

// With returns s and more spans. Those that overlap become one.
func (s Spans) With(more ...Span) Spans {
	for _, added := range more {
		if added.From >= added.Until {
			continue
		}
		for _, span := range s {
			if span.Overlaps(added) {
				added = Span{min(span.From, added.From), max(span.Until, added.Until)}
			}
		}
		s = append(s.Without(added.Overlaps), added)
		slices.SortFunc(s, func(a, b Span) int { return int(a.From) - int(b.From) })
	}
	return s
}

// Without returns a copy that lacks the spans for which drop is true.
func (s Spans) Without(drop func(Span) bool) (kept Spans) {
	for _, span := range s {
		if !drop(span) {
			kept = append(kept, span)
		}
	}
	return kept
}
