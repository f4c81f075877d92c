package allocate

import (
	"iter"
	"slices"
)

// Choosing who leaves next weighs each unit against each of its neighbours. So a transformer with hundreds
// of homes lets them go as several small ones would, and the work grows only in step with their number.

// largestCircle is the most units in one.
const largestCircle = 256

// circle is some units of one site that are weighed against each other.
type circle []Unit

// circleSize divides a site's units evenly.
func (s *Site) circleSize() int {
	last := max(0, len(s.Units)-1)
	return last/(last/largestCircle+1) + 1
}

func (s *Site) circles() iter.Seq[circle] { return slices.Chunk(circle(s.Units), s.circleSize()) }

// circleOf returns the circle of the unit at an index.
func (s *Site) circleOf(i int) circle {
	size := s.circleSize()
	from := i / size * size
	return s.Units[from:min(from+size, len(s.Units))]
}

// fullest returns the fullest of its held units, felt or not, that pass a test, or nil.
func (c circle) fullest(felt bool, test func(*Unit) bool) (fullest *Unit) {
	for i := range c {
		if u := &c[i]; u.held && u.Felt == felt && (fullest == nil || u.Lack < fullest.Lack) && test(u) {
			fullest = u
		}
	}
	return fullest
}

// holds reports whether any of a site's held heaters passes a test.
func (s *Site) holds(test func(*Unit) bool) bool {
	return circle(s.Units).fullest(true, test) != nil
}
