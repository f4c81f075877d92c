package budget

import "northmere.example/rebound/protocol"

const (
	// Quarter is the minutes for which a share is level.
	Quarter protocol.Minute = 15
	// Quarters is how many a division covers: a day's, and one that stands for all time after that.
	Quarters = int(protocol.Horizon/Quarter) + 1
	// Ample is the highest limit, and the share of a section that has yet to be given one.
	Ample protocol.Watts = 1_000_000_000
)

// Profile is watts in each quarter hour from a minute on. The first also holds before that, and the last for ever. It is never changed in place.
type Profile struct {
	From  protocol.Minute  `wire:"1"`
	Watts []protocol.Watts `wire:"2,delta"`
}

// NewProfile returns zeros for the Quarters from the one that holds now.
func NewProfile(now protocol.Minute) Profile {
	return Profile{now - now%Quarter, make([]protocol.Watts, Quarters)}
}

// Start returns when the i'th quarter begins.
func (p Profile) Start(i int) protocol.Minute { return p.From + Quarter*protocol.Minute(i) }

// At returns the watts in minute m, or zero if there are none.
func (p Profile) At(m protocol.Minute) protocol.Watts {
	if len(p.Watts) == 0 {
		return 0
	}
	return p.Watts[min(int(max(m-p.From, 0)/Quarter), len(p.Watts)-1)]
}

// since returns a copy that has the quarters of NewProfile.
func (p Profile) since(now protocol.Minute) Profile {
	moved := NewProfile(now)
	for i := range moved.Watts {
		moved.Watts[i] = p.At(moved.Start(i))
	}
	return moved
}
