package host

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// siftHistory returns a history less the values that later requests have given, and counts the readings that those stood for.
func (t *takenReadings) siftHistory(h grid.History, by origin) (_ grid.History, late int) {
	meter := source{h.Transformer, meterLoad, ""}
	h.Overtaken = slices.ContainsFunc(t.open(meter), func(other takenSeries) bool { return other.overtakes(by) && other.imported })
	load, lost := siftSeries(t, meter, &h, h.Load, by)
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
	for i, value := range values {
		from := h.Start + h.Interval*protocol.Minute(i)
		if value != grid.Missing && !t.take(of, period{from.Start(), (from + h.Interval).Start()}, by) {
			lost = append(lost, i)
		}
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
