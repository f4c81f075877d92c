package protocol

// Free, as a schedule's value, means that the plan says nothing about those
// minutes: the device behaves as if it had no plan.
const Free Watts = -1

// Step sets a schedule's value from one minute until the next step.
type Step struct {
	From  Minute `json:"from"`
	Watts Watts  `json:"watts"`
}

// Schedule is a step function of time. It is Free before its first step, its
// steps are in strictly rising order, and its last step is Free.
type Schedule []Step

// At returns the value in minute m.
func (s Schedule) At(m Minute) Watts {
	if i := s.Index(m); i >= 0 {
		return s[i].Watts
	}
	return Free
}

// Index returns the position of the step in force in minute m, or -1 before the first.
func (s Schedule) Index(m Minute) int {
	for i, step := range s {
		if step.From > m {
			return i - 1
		}
	}
	return len(s) - 1
}

// End returns the minute from which s stays Free, or zero if s is empty.
func (s Schedule) End() Minute {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].From
}

// Peak returns the largest value, or zero.
func (s Schedule) Peak() Watts {
	var peak Watts
	for _, step := range s {
		peak = max(peak, step.Watts)
	}
	return peak
}

// Then returns s with the value w from minute m on, adding no needless step.
// Like append, it may reuse s. m must not precede the last step.
func (s Schedule) Then(m Minute, w Watts) Schedule {
	if n := len(s); n > 0 && s[n-1].From == m {
		s = s[:n-1]
	}
	last := Free
	if n := len(s); n > 0 {
		last = s[n-1].Watts
	}
	if last == w {
		return s
	}
	return append(s, Step{m, w})
}

// FirstDifference returns the first minute at or after from in which s and t differ.
func (s Schedule) FirstDifference(t Schedule, from Minute) (m Minute, differ bool) {
	if s.At(from) != t.At(from) {
		return from, true
	}
	i, j := s.Index(from)+1, t.Index(from)+1
	for i < len(s) && j < len(t) && s[i] == t[j] {
		i, j = i+1, j+1
	}
	switch {
	case i < len(s) && j < len(t):
		return min(s[i].From, t[j].From), true
	case i < len(s):
		return s[i].From, true
	case j < len(t):
		return t[j].From, true
	}
	return 0, false
}
