package protection

import (
	"sort"

	"northmere.example/rebound/protocol"
)

// Step is a limit on a whole load from a minute on. It may be Free.
type Step struct {
	From  protocol.Minute `wire:"1"`
	Watts protocol.Watts  `wire:"2"`
}

// Steps are in order of time.
type Steps []Step

// At returns the limit in minute m.
func (s Steps) At(m protocol.Minute) protocol.Watts {
	if i := sort.Search(len(s), func(i int) bool { return s[i].From > m }); i > 0 {
		return s[i-1].Watts
	}
	return protocol.Free
}

// Limits returns what the order holds the whole load of its scope under, or nil.
func (o *Order) Limits() Steps {
	if o.Limit == 0 || o.Until <= o.From {
		return nil
	}
	limits := Steps{{From: o.From, Watts: o.Limit}}
	for _, step := range o.Later {
		if step.From <= o.From {
			limits[0].Watts = step.Watts
		} else if step.From < o.Until {
			limits = append(limits, step)
		}
	}
	return append(limits, Step{From: o.Until, Watts: protocol.Free})
}
