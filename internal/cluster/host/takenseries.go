package host

import (
	"slices"
	"sort"
	"time"
)

// takenSeries is the intervals of one series that a request had values for, as runs in order of time.
type takenSeries struct {
	origin
	// spread is how much earlier the first was sent, if it stands for several requests.
	spread time.Duration
	runs   []period
}

func (s *takenSeries) covers(p period) bool {
	first := sort.Search(len(s.runs), func(i int) bool { return s.runs[i].until > p.from })
	for _, run := range s.runs[first:] {
		if run.from >= p.until {
			break
		}
		if run.overlaps(p) {
			return true
		}
	}
	return false
}

func (s *takenSeries) add(p period) {
	first := sort.Search(len(s.runs), func(i int) bool { return s.runs[i].until >= p.from })
	end := first
	for ; end < len(s.runs) && s.runs[end].from <= p.until; end++ {
		p = period{min(p.from, s.runs[end].from), max(p.until, s.runs[end].until)}
	}
	s.runs = slices.Replace(s.runs, first, end, p)
}

// take notes that a request has given an interval of a series, unless a later one has given it.
func (t *takenReadings) take(of source, p period, by origin) bool {
	if slices.ContainsFunc(t.open(of), func(other takenSeries) bool { return other.overtakes(by) && other.covers(p) }) {
		return false
	}
	t.note(of, p, by)
	return true
}

func (t *takenReadings) note(of source, p period, by origin) {
	known := t.open(of)
	own := slices.IndexFunc(known, func(other takenSeries) bool { return other.origin == by })
	if own < 0 {
		known = slices.DeleteFunc(known, func(other takenSeries) bool { return by.sent-other.sent > feedsRemembered })
		if len(known) == requestsToldApart {
			known = joinNearest(known)
		}
		own = sort.Search(len(known), func(i int) bool { return known[i].sent > by.sent })
		known = slices.Insert(known, own, takenSeries{origin: by})
		t.keepOpen(of, known)
		t.touched = append(t.touched, of)
	}
	known[own].add(p)
}

// joinNearest lets the later of the two requests that were sent nearest in time stand for both. Nothing is forgotten, so no
// reading is undone. At worst one that was sent between the two is left out, and its sender is told.
func joinNearest(known []takenSeries) []takenSeries {
	spread := func(i int) time.Duration {
		return max(known[i+1].sent-known[i].sent+known[i].spread, known[i+1].spread)
	}
	nearest := 0
	for i := range len(known) - 1 {
		if spread(i) < spread(nearest) {
			nearest = i
		}
	}
	earlier, later := &known[nearest], &known[nearest+1]
	later.spread, later.imported, later.requestID = spread(nearest), later.imported || earlier.imported, ""
	for _, run := range earlier.runs {
		later.add(run)
	}
	return slices.Delete(known, nearest, nearest+1)
}
