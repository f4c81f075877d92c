package host

import (
	"slices"
	"sort"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// takenSeries is the intervals of one series that a request had values for, as runs in order of time.
type takenSeries struct {
	origin
	runs []period
}

func (s takenSeries) covers(p period) bool {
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

// siftHistory returns a history less the values that later requests have given, and counts the readings that those stood for.
func (t *takenReadings) siftHistory(h grid.History, by origin) (_ grid.History, late int) {
	load, lost := siftSeries(t, source{h.Transformer, meterLoad, ""}, &h, h.Load, by)
	for _, i := range lost {
		late += h.ReadingsIn(i)
	}
	h.Load, h.Devices = load, slices.Clone(h.Devices)
	for i := range h.Devices {
		d := &h.Devices[i]
		var power, indoor []int
		d.Power, power = siftSeries(t, source{h.Transformer, devicePower, d.Device}, &h, d.Power, by)
		d.Indoor, indoor = siftSeries(t, source{h.Transformer, deviceIndoor, d.Device}, &h, d.Indoor, by)
		late += len(slices.Compact(slices.Sorted(slices.Values(append(power, indoor...))))) // one reading has both
	}
	return h, late
}

// siftSeries blanks, in a copy, the values that later requests have given, and returns their positions. It notes the rest as taken.
func siftSeries[T ~int32](t *takenReadings, of source, h *grid.History, values []T, by origin) (kept []T, lost []int) {
	known, taken := t.series[of], takenSeries{origin: by}
	later := slices.DeleteFunc(slices.Clone(known), func(other takenSeries) bool { return !other.overtakes(by) })
	for i, value := range values {
		from := h.Start + h.Interval*protocol.Minute(i)
		p, last := period{from.Start(), (from + h.Interval).Start()}, len(taken.runs)-1
		switch {
		case value == grid.Missing:
		case slices.ContainsFunc(later, func(other takenSeries) bool { return other.covers(p) }):
			lost = append(lost, i)
		case last >= 0 && taken.runs[last].until == p.from:
			taken.runs[last].until = p.until
		default:
			taken.runs = append(taken.runs, p)
		}
	}
	if len(taken.runs) > 0 {
		if t.series == nil {
			t.series = map[source][]takenSeries{}
		}
		t.series[of] = withLatest(known, taken)
	}
	if len(lost) > 0 {
		values = slices.Clone(values)
	}
	for _, i := range lost {
		values[i] = grid.Missing
	}
	return values, lost
}

func hasValues[T ~int32](series []T) bool {
	return slices.ContainsFunc(series, func(value T) bool { return value != grid.Missing })
}

func isBlank(h grid.History) bool {
	return !hasValues(h.Load) && !slices.ContainsFunc(h.Devices, func(d grid.DeviceHistory) bool { return hasValues(d.Power) || hasValues(d.Indoor) })
}
