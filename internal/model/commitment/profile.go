package commitment

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// Step sets a profile's value from one minute until the next step.
type Step struct {
	From  protocol.Minute `wire:"1"`
	Watts Watts           `wire:"2"`
}

// Profile is watts by minute. It is zero before its first step. Steps rise in time, each changes the
// value, and the last is zero, so equal profiles have equal steps. No method changes a profile.
type Profile []Step

// Flat returns the profile that is w throughout a span, and zero outside it.
func Flat(span Span, w Watts) Profile {
	if span.Empty() || w == 0 {
		return nil
	}
	return Profile{{span.From, w}, {span.Until, 0}}
}

// Valid reports whether p has the form of a profile, and is nowhere negative.
func (p Profile) Valid() bool {
	var last Step
	for _, step := range p {
		if step.From <= last.From || step.Watts < 0 || step.Watts == last.Watts {
			return false
		}
		last = step
	}
	return last.Watts == 0
}

// At returns the value in minute m.
func (p Profile) At(m protocol.Minute) (w Watts) {
	for _, step := range p {
		if step.From > m {
			break
		}
		w = step.Watts
	}
	return w
}

// Peak returns the highest value, and the first minute that has it. Both are zero if no value is above zero.
func (p Profile) Peak() (peak Watts, at protocol.Minute) {
	for _, step := range p {
		if step.Watts > peak {
			peak, at = step.Watts, step.From
		}
	}
	return peak, at
}

// Least returns the lowest value in a span from the first minute that is above zero, and that minute. Both are zero if there is none.
func (p Profile) Least(span Span) (least Watts, from protocol.Minute) {
	within := p.Within(span)
	if len(within) == 0 {
		return 0, 0
	}
	least = within[0].Watts
	for _, step := range within {
		if step.From < span.Until {
			least = min(least, step.Watts)
		}
	}
	return least, within[0].From
}

// Lowest returns the lowest value in a span, counting minutes that have none.
func (p Profile) Lowest(span Span) Watts {
	if least, from := p.Least(span); from == span.From {
		return least
	}
	return 0
}

// Plus returns the sum of two profiles.
func (p Profile) Plus(q Profile) Profile {
	return combine(p, q, func(a, b Watts) Watts { return a + b })
}

// Over returns by how much p passes q in each minute.
func (p Profile) Over(q Profile) Profile {
	return combine(p, q, func(a, b Watts) Watts { return max(0, a-b) })
}

// Under returns the lesser of two profiles in each minute.
func (p Profile) Under(q Profile) Profile {
	return combine(p, q, func(a, b Watts) Watts { return min(a, b) })
}

// Mean returns the mean over a span, rounded down. It is zero for an empty one.
func (p Profile) Mean(span Span) Watts {
	var sum Watts
	within := p.Within(span)
	for i := 1; i < len(within); i++ {
		sum += within[i-1].Watts * Watts(within[i].From-within[i-1].From)
	}
	return sum / Watts(max(span.Until-span.From, 1))
}

// Within returns p during a span, and zero outside it.
func (p Profile) Within(span Span) Profile {
	return combine(p, Flat(span, 1), func(a, inside Watts) Watts { return a * inside })
}

// Part returns one of n equal parts of p, rounded down.
func (p Profile) Part(n int) Profile {
	return combine(p, nil, func(a, _ Watts) Watts { return a / Watts(n) })
}

// Share returns p in the proportion of part to whole, rounded down.
func (p Profile) Share(part, whole Watts) Profile {
	return combine(p, nil, func(a, _ Watts) Watts { return a * part / whole })
}

// Per returns p as a share of q in each minute, in which whole stands for all of it. It is zero where q is.
func (p Profile) Per(q Profile, whole Watts) Profile {
	return combine(p, q, func(a, b Watts) Watts { return min(a, b) * whole / max(b, 1) })
}

func combine(p, q Profile, value func(a, b Watts) Watts) Profile {
	var result Profile
	var a, b, last Watts
	for len(p) > 0 || len(q) > 0 {
		var from protocol.Minute
		if len(q) == 0 || len(p) > 0 && p[0].From <= q[0].From {
			from, a, p = p[0].From, p[0].Watts, p[1:]
		} else {
			from = q[0].From
		}
		if len(q) > 0 && q[0].From == from {
			b, q = q[0].Watts, q[1:]
		}
		if w := value(a, b); w != last {
			result, last = append(result, Step{from, w}), w
		}
	}
	return slices.Clip(result)
}
