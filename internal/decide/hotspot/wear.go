package hotspot

import (
	"math"
	"slices"
	"sync"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

// Ratings are tabled for whole degrees, up to so many either side of zero.
const tabledDegrees = 60

var ratings = sync.OnceValue(func() (table [2*tabledDegrees + 1]float64) {
	for i := range table {
		table[i] = Distribution().Rating(float64(i - tabledDegrees))
	}
	return table
})

// WearInParts is Wear for figures that may be corrected hour by hour. Each hour's overload is a part by itself.
func WearInParts(nameplate protocol.Watts, limitAt func(protocol.Minute) protocol.Watts, day forecast.Day, from, until protocol.Minute) []record.Wear {
	strained := func(w *record.Wear) bool { return w.Over > 0 || w.Needed > nameplate }
	return wear(nameplate, limitAt, day, from, until, func(part, quarter *record.Wear) bool {
		return strained(part) == strained(quarter) && (!strained(part) || part.PeakAt/60 == quarter.PeakAt/60)
	})
}

// Wear sums up the quarter-hours of a day that begin in some minutes, for each period in which any was read.
// The earlier ones say how warm it began, and limitAt gives its limit.
// Each protected one that was over the limit, or might well have been, is a part by itself, so that it counts for its own order.
func Wear(nameplate protocol.Watts, limitAt func(protocol.Minute) protocol.Watts, day forecast.Day, from, until protocol.Minute) []record.Wear {
	const slightSeconds = 3 // a minute
	counts := func(w *record.Wear) bool {
		return w.ProtectedOver > 0 || w.FreeOverSeconds > slightSeconds*int64(w.Protected)
	}
	return wear(nameplate, limitAt, day, from, until, func(part, quarter *record.Wear) bool {
		return (part.Protected > 0) == (quarter.Protected > 0) && !counts(part) && !counts(quarter)
	})
}

// wear sums up the quarter-hours of each period that are alike.
func wear(nameplate protocol.Watts, limitAt func(protocol.Minute) protocol.Watts, day forecast.Day, from, until protocol.Minute, alike func(part, quarter *record.Wear) bool) (parts []record.Wear) {
	var first int // of the parts of the last period
	table := ratings()
	for block, heated := range heating(nameplate, day) {
		if block.Start < from || block.Start >= until || block.Unread {
			continue
		}
		load := max(block.Load, -block.Load)
		rating := table[min(max(int(math.Ceil(block.Outdoor.C())), -tabledDegrees), tabledDegrees)+tabledDegrees]
		quarter := record.Wear{
			Read: forecast.BlockMinutes, LifeSeconds: int64(math.Round(60 * heated.lifeMin)),
			Peak: load, PeakAt: block.Start, Needed: protocol.Watts(float64(load) / rating), Quarters: record.QuarterOf(block.Start),
		}
		if load > limitAt(block.Start) {
			quarter.Over = forecast.BlockMinutes
		}
		if block.Protected {
			quarter.Protected, quarter.ProtectedOver, quarter.ProtectedPeak = quarter.Read, quarter.Over, load
			quarter.FreeOverSeconds = int64(math.Round(60 * float64(quarter.Read) * float64(block.OverIfFree)))
		}
		if first < len(parts) && parts[first].PeriodEnd() <= block.Start {
			first = len(parts)
		}
		if i := slices.IndexFunc(parts[first:], func(part record.Wear) bool { return alike(&part, &quarter) }); i >= 0 {
			parts[first+i].Add(quarter)
			parts[first+i].Quarters |= quarter.Quarters
		} else {
			parts = append(parts, quarter)
		}
	}
	return parts
}
