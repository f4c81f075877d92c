// Package commitment is the arithmetic of promised power: how much, in which
// minutes, and for how long a promise has a claim on its homes' heat.
package commitment

import "northmere.example/rebound/protocol"

// Watts is power summed over homes. A fleet's passes the range of protocol.Watts.
type Watts int64

// KW returns w in kilowatts.
func (w Watts) KW() float64 { return float64(w) / 1000 }

// Span is the minutes from From up to, but not including, Until.
type Span struct {
	From  protocol.Minute `wire:"1"`
	Until protocol.Minute `wire:"2"`
}

// Empty reports whether s has no minutes.
func (s Span) Empty() bool { return s.Until <= s.From }

// Overlaps reports whether two spans have a minute in common.
func (s Span) Overlaps(t Span) bool { return max(s.From, t.From) < min(s.Until, t.Until) }

const (
	// Preheat is how long before a cut homes may be warmed for it.
	Preheat protocol.Minute = 2 * 60
	// Recovery is how long after a cut its homes are given to be as warm, and its batteries as full, as before.
	Recovery protocol.Minute = 9 * 60
	// margin allows for a recovery that runs late.
	margin protocol.Minute = 60
	// Rebound is how long after a cut its homes' draw is still measured and settled.
	Rebound protocol.Minute = 12 * 60
)

// Claim returns the time for which a cut has a claim on its homes. A cut of no length has none.
func Claim(cut Span) Span {
	if cut.Empty() {
		return Span{}
	}
	return Span{cut.From - Preheat, cut.Until + Recovery + margin}
}

// Touch reports whether two cuts in the same homes spend the same heat, and so must be planned together.
// Cuts at 02:00 and 06:00 do, although they do not overlap.
func Touch(a, b Span) bool { return Claim(a).Overlaps(Claim(b)) }

// Offer is what some sections can give to one order.
type Offer struct {
	// Firm is the reduction promised for every 15 minutes. After a revision, it is
	// what is booked so far, and Moving is what should follow as restart slots move.
	Firm   Watts `wire:"1"`
	Moving Watts `wire:"2"`
	// PlannedHomes get a new plan.
	PlannedHomes int `wire:"3"`
	// RoomyHomes are those of the sections that give all they were asked for, and so might give more.
	RoomyHomes int `wire:"4"`
	// RecoveredBy is when the last plan ends.
	RecoveredBy protocol.Minute `wire:"5"`
}

// Add takes in the offer of other sections.
func (o *Offer) Add(other Offer) {
	o.Firm += other.Firm
	o.Moving += other.Moving
	o.PlannedHomes += other.PlannedHomes
	o.RoomyHomes += other.RoomyHomes
	o.RecoveredBy = max(o.RecoveredBy, other.RecoveredBy)
}
