package constraint

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/risk"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

const (
	// OverrideHours is how long an overriding home goes on drawing more than its turns.
	OverrideHours = 3
)

// Frame is what all the limits of one round rest on: its steps, and the forecast for them.
type Frame struct {
	Timeline
	Outlook   *forecast.Outlook
	Overrides risk.Overrides
	// Rise is the section's no-event peak since the first cut began, against its load now. It is zero before that.
	Rise float32
	// Behind means that recovery is expected to be late, which is worth a smaller reserve.
	Behind bool

	floats []float32
}

// Open starts a round. It reuses the memory of the last, whose series must no longer be in use.
func (f *Frame) Open(now, length protocol.Minute, asks []Ask, outlook *forecast.Outlook) {
	*f = Frame{
		Timeline: NewTimeline(now, length, asks), Outlook: outlook, floats: f.floats[:0],
		Overrides: risk.Overrides{Rate: float32(outlook.OverrideRate), Error: float32(outlook.OverrideError)},
	}
}

// Series returns a zero for each step. It lasts as long as the round.
func (f *Frame) Series() []float32 {
	n, used := len(f.Steps), len(f.floats)
	if used+n > cap(f.floats) {
		f.floats, used = make([]float32, 0, 2*cap(f.floats)+64*n), 0
	}
	f.floats = f.floats[:used+n]
	result := f.floats[used : used+n : used+n]
	clear(result)
	return result
}

// Mark returns a function that frees, for other use, the series that have been made since.
func (f *Frame) Mark() (free func()) {
	used := len(f.floats)
	return func() { f.floats = f.floats[:min(used, len(f.floats))] }
}

// SameTime returns m, or the same time on the forecast's day if that does not cover m.
func (f *Frame) SameTime(m protocol.Minute) protocol.Minute {
	for m >= f.Outlook.Start+protocol.Horizon+forecast.BlockMinutes {
		m -= protocol.Horizon
	}
	for m < f.Outlook.Start && f.Steps[0].From < f.Outlook.Start {
		m += protocol.Horizon
	}
	return m
}

func (f *Frame) block(m protocol.Minute) int { return f.Outlook.Block(f.SameTime(m)) }

// peak returns the highest no-event load from one minute through another. Minutes on either side of the forecast's day are taken from that day.
func (f *Frame) peak(from, through protocol.Minute) float32 {
	o := f.Outlook
	peak := o.Peak(from, through)
	if f.Steps[0].From < o.Start && from < o.Start {
		peak = max(peak, o.Peak(from+protocol.Horizon, min(through, o.Start)+protocol.Horizon))
	}
	if end := o.Start + protocol.Horizon; f.Replanned && through > end {
		peak = max(peak, o.Peak(max(from, end)-protocol.Horizon, through-protocol.Horizon))
	}
	return measure.KW(peak)
}

// Mean returns the mean of a forecast over step k, in kW.
func (f *Frame) Mean(blocks *forecast.Blocks, k int) float32 {
	s := &f.Steps[k]
	third := (s.Until - s.From) / 3
	return measure.KW(blocks[f.block(s.From+third)]+blocks[f.block(s.Until-1-third)]) / 2
}

// unproven is Mean for load that gives a recovery no room.
func (f *Frame) unproven(blocks *forecast.Blocks, k int) float32 {
	if f.uncut(k) {
		return 0
	}
	return f.Mean(blocks, k)
}

// uncut reports whether step k comes before any cut. Unproven load counts there, or homes that an outage has chilled would stay too cold to cut.
func (f *Frame) uncut(k int) bool { return len(f.Cuts) == 0 || f.Steps[k].From < f.Cuts[0].Start }

// Sure returns the share of a simulated reduction in step k that a promise may count on.
func (f *Frame) Sure(k int) float32 {
	const least = 0.01
	return max(1-f.Outlook.Unsure[f.block(f.Steps[k].Middle())], least)
}

// Guessing reports whether the houses are so little known that their courses will be half an hour out within a night.
func (f *Frame) Guessing() bool {
	const known = 0.05
	return f.Outlook.Unknown > known
}

// Spread returns one standard deviation of the share by which the weather may move the heaters' draw in step k.
func (f *Frame) Spread(k int) float32 { return f.Outlook.Spread[f.Outlook.Block(f.Steps[k].Middle())] }

// roughness returns how far an hour's other load typically lies from the mean of the hours on either side, as a share of it.
// History comes by the hour, so this is the only sign of peaks that are shorter than that. Under a sun it goes by the hours of a recovery
// that begins in minute m, if those are the smoother, since solar panels bend the day's load and bring no peaks.
func (f *Frame) roughness(m protocol.Minute) float32 {
	day := f.medianBend(hour, forecast.BlockCount-hour)
	if !f.Outlook.Sunny {
		return day
	}
	const length = int(commitment.Recovery / forecast.BlockMinutes)
	from := min(max(f.block(m), hour), forecast.BlockCount-hour-length)
	return min(f.medianBend(from, from+length), day)
}

// hour is in blocks.
const hour = int(60 / forecast.BlockMinutes)

func (f *Frame) medianBend(from, until int) float32 {
	bends := make([]float32, 0, forecast.BlockCount)
	for other, i := &f.Outlook.Other, from; i < until; i++ {
		around := float32(other[i-hour]+other[i+hour]) / 2
		bend := (float32(other[i]) - around) / max(around, float32(other[i]), 1)
		bends = append(bends, max(bend, -bend))
	}
	slices.Sort(bends)
	return bends[len(bends)/2]
}

// SetRise works out Rise. The load now is taken as no less than its mean, since in a small section most thermostats can be off at once.
func (f *Frame) SetRise() {
	o, now := f.Outlook, f.Steps[0].From
	if len(f.Cuts) == 0 || f.Cuts[0].Start >= now {
		return
	}
	load := measure.KW(o.Other[f.block(now)])
	for i := range o.Transformers {
		for j := range o.Transformers[i].Heaters {
			load += measure.KW(o.Transformers[i].Heaters[j].Normal(now))
		}
		for j := range o.Transformers[i].Appliances {
			load += measure.KW(o.Transformers[i].Appliances[j].NoEvent(now))
		}
	}
	const mostRise = 1.5 // in case the present load is a poor measure, as in a power cut
	f.Rise = min(measure.KW(o.Peak(f.Cuts[0].Start, now))/max(load, measure.KW(o.Load[0]), 1), mostRise)
}

// Overriding returns, for each block of headroom, the share of homes that will have overridden from now on and still be making up their heat.
func (f *Frame) Overriding() []float32 {
	var shares []float32
	var share, peak float32
	now := f.Steps[0].From
	for m := now / ledger.Block * ledger.Block; m <= f.End() && len(shares) <= int(ledger.Reach/ledger.Block); m += ledger.Block {
		var cutting protocol.Minute
		for _, c := range f.Cuts {
			cutting += max(0, min(c.End, m+ledger.Block)-max(c.Start, m, now))
		}
		if cutting > 0 {
			share += (1 - share) * f.Overrides.Rate * measure.Hours(cutting)
			peak = share
		} else {
			share = max(0, share-peak*measure.Hours(ledger.Block)/OverrideHours)
		}
		shares = append(shares, share)
	}
	return shares
}
