package host

import (
	"slices"
	"time"
)

// Every server remembers every series of a history, which is one or two for each device in the fleet. Those of one
// transformer mostly came in the same request, with the same intervals. So between requests they share one copy.

// shelf names all the series of one kind on a transformer.
type shelf struct {
	transformer string
	kind        seriesKind
}

// alikeSeries is what is known of each of some devices' series. A transformer's own has a device with no name.
type alikeSeries struct {
	devices []string
	known   []takenSeries
}

// open returns what is known of a series, which may be changed until the next shelve.
func (t *takenReadings) open(of source) []takenSeries {
	if known, isOpen := t.opened[of]; isOpen {
		return known
	}
	from := shelf{of.transformer, of.kind}
	for _, alike := range t.shelves[from] {
		for _, device := range alike.devices[1:] {
			known := slices.Clone(alike.known)
			for i := range known {
				known[i].runs = slices.Clone(known[i].runs)
			}
			t.keepOpen(source{of.transformer, of.kind, device}, known)
		}
		t.keepOpen(source{of.transformer, of.kind, alike.devices[0]}, alike.known)
	}
	delete(t.shelves, from)
	return t.opened[of]
}

func (t *takenReadings) keepOpen(of source, known []takenSeries) {
	if t.opened == nil {
		t.opened = map[source][]takenSeries{}
	}
	if _, isOpen := t.opened[of]; !isOpen {
		t.order = append(t.order, of)
	}
	t.opened[of] = known
}

// shelve ends a request's work.
func (t *takenReadings) shelve() {
	if t.shelves == nil {
		t.shelves = map[shelf][]alikeSeries{}
	}
	for _, of := range t.order {
		onto, known := shelf{of.transformer, of.kind}, t.opened[of]
		all := t.shelves[onto]
		if last := len(all) - 1; last >= 0 && slices.EqualFunc(all[last].known, known, takenSeries.equal) {
			all[last].devices = append(all[last].devices, of.device)
		} else {
			t.shelves[onto] = append(all, alikeSeries{[]string{of.device}, known})
		}
	}
	t.opened, t.order, t.touched = nil, nil, nil
}

func (s takenSeries) equal(other takenSeries) bool {
	return s.origin == other.origin && s.spread == other.spread && slices.Equal(s.runs, other.runs)
}

// sweep forgets the series that have had no request lately.
func (t *takenReadings) sweep(now time.Duration) {
	if now-t.swept < feedsRemembered {
		return
	}
	t.swept = now
	stale := func(alike alikeSeries) bool {
		return !slices.ContainsFunc(alike.known, func(s takenSeries) bool { return now-s.sent <= feedsRemembered })
	}
	for name, all := range t.shelves {
		if t.shelves[name] = slices.DeleteFunc(all, stale); len(t.shelves[name]) == 0 {
			delete(t.shelves, name)
		}
	}
}
