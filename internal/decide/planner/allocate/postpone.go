package allocate

import "slices"

// In deep cold a transformer's normal draws fill its ledger, so first plans have hardly a turn to give in a cut, and many homes
// could not bear all of it. Leaving those out would halve the promise. They are held for as much of the cut's end as they can bear.

const (
	// manyChilledIn is the number of held homes among which one that is chilled counts as many.
	manyChilledIn = 5
	// waitingLevels is what such a home has in hand as the cut ends. With none, all would have to restart at once.
	waitingLevels = 0.7
)

// MustPostpone reports whether so many homes are chilled in a whole round's only cut that too little would be left without them.
func (x *Section) MustPostpone(chilled int) bool {
	if x.Local || len(x.Cuts) != 1 {
		return false
	}
	var held int
	for u := range x.units {
		if u.Ideal.Holds(x.Cuts[0].Last) {
			held++
		}
	}
	return manyChilledIn*chilled > held
}

// Postpone leaves a home with no plan free for as many of the cut's first steps as its ideal would leave it too cold in of the last.
// It reports whether that keeps it in the cut. It does not where homes may have to be let go past the limit to recover.
func (x *Section) Postpone(s *Site, u *Unit) bool {
	if u.Following.Caps != nil || slices.Max(s.Relief) > 0 {
		return false
	}
	c, from := &x.Cuts[0], slices.IndexFunc(u.Ideal.Caps, func(limit float32) bool { return limit != Free })
	for k, clearance := range x.Clearances(u, u.Ideal.Caps) {
		if k >= c.First && clearance < waitingLevels && u.Ideal.Caps[k] == 0 {
			later := max(from, c.First) + c.Last + 1 - k
			if k > c.Last || later > c.Last {
				return false
			}
			u.heldFrom = later
			return true
		}
	}
	return false
}

// Postponed reports whether the unit is held only from later in the cut.
func (u *Unit) Postponed() bool { return u.heldFrom > 0 }

// CentreFree takes the homes that begin the cut free at their mean. They would swing just the same
// with no event, and where few homes can be held, those cannot make up for the swings of all the others.
func (x *Section) CentreFree() {
	for u := range x.units {
		if u.Felt && u.Following.Caps == nil && !u.Overriding && (!u.enlisted || u.spared || u.heldFrom > 0) {
			u.Centre()
		}
	}
}
