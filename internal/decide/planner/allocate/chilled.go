package allocate

import "northmere.example/rebound/protocol"

// First plans are simulated again and again, each time without some of the homes that the last time chilled. Nearly all of
// those are chilled by chillsShow after the cut, with most of the night still to simulate. See journal/each-search-once.md.
const chillsShow protocol.Minute = 120

// SimulateUnlessChilled simulates new plans, and reports whether it has seen them through. A section
// with a sample gives up soon after the cut if more than so many homes are chilled by then. If not, it goes on only if the plans are wanted.
func (x *Section) SimulateUnlessChilled(most int, wanted bool) bool {
	x.chilled = chilled{most: most, watched: x.sampled != nil, wanted: wanted}
	x.Simulate(Afresh, x.Overrides.Rate)
	x.chilled.watched = false
	return !x.chilled.tooMany
}

// chilled is how such a simulation is watched.
type chilled struct {
	most                     int
	watched, wanted, tooMany bool
}

// givesUp reports whether it stops as step k begins.
func (x *Section) givesUp(k int) bool {
	c := &x.chilled
	if !c.watched || x.Steps[k].From < x.CutEnd()+chillsShow {
		return false
	}
	var marked []*Unit
	for u := range x.units {
		if u.mayChill && u.Movable {
			marked = append(marked, u)
		}
	}
	for i, count := 0, 0; !c.tooMany && count+len(marked)-i > c.most; i++ {
		if x.Chills(marked[i]) {
			count++
		}
		marked[i].mayChill, c.tooMany = true, count > c.most // the rest of its plan may chill it yet
	}
	c.watched = false
	return c.tooMany || !c.wanted
}
