package hotspot

import (
	"math"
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

// Wear sums up the quarter-hours of a day that begin in some minutes, for each period in which any was read.
// The earlier ones say how warm it began, and limitAt gives its limit.
func Wear(nameplate protocol.Watts, limitAt func(protocol.Minute) protocol.Watts, day forecast.Day, from, until protocol.Minute) (periods []record.Wear) {
	table := ratings()
	for block, heated := range heating(nameplate, day) {
		if block.Start < from || block.Start >= until || block.Unread {
			continue
		}
		load := max(block.Load, -block.Load)
		rating := table[min(max(int(math.Ceil(block.Outdoor.C())), -tabledDegrees), tabledDegrees)+tabledDegrees]
		quarter := record.Wear{
			Read: forecast.BlockMinutes, LifeSeconds: int64(math.Round(60 * heated.lifeMin)),
			Peak: load, PeakAt: block.Start, Needed: protocol.Watts(float64(load) / rating),
		}
		if load > limitAt(block.Start) {
			quarter.Over = forecast.BlockMinutes
		}
		if n := len(periods); n == 0 || periods[n-1].PeriodEnd() <= block.Start {
			periods = append(periods, record.Wear{})
		}
		wear := &periods[len(periods)-1]
		wear.Add(quarter)
		wear.Quarters |= 1 << (block.Start % record.WearPeriod / forecast.BlockMinutes)
	}
	return periods
}
