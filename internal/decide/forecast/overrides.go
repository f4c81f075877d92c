package forecast

import (
	"cmp"
	"math"
	"slices"

	"northmere.example/rebound/protocol"
)

// The rate of overrides starts from the programme's past count, or from a guess, and then follows what a section's residents do in its cuts.

// nightlySpread is one standard deviation of one night's rate, as a share of the usual rate. No count of other nights narrows it.
const nightlySpread = 0.125

// recentOverrides is the fewest that a section goes by alone. Residents tire as a cold snap wears on, so older ones fade.
const recentOverrides = 200

// overrides counts overrides against the hours that homes have spent in a cut.
type overrides struct {
	count float64 `wire:"1"`
	hours float64 `wire:"2"`
}

// guessedOverrides is 4% an hour, which a few hundred home-hours outweigh. A section's count begins with it.
var guessedOverrides = overrides{count: 8, hours: 200}

// SetPastOverrides gives the overrides that were counted in so many home-hours of earlier cuts, and reports whether that is news.
func (m *Models) SetPastOverrides(count, homeHours int64) bool {
	former := m.pastOverrides
	m.pastOverrides = overrides{float64(count), float64(homeHours)}
	return former != m.pastOverrides
}

// SetCuts replaces the times at which feeders are being cut, or lately were. It keeps the slice.
func (m *Models) SetCuts(cuts []Span) {
	slices.SortFunc(cuts, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	m.cuts = cuts
}

// cutHours returns the hours between two instants in which a section was cut.
func (s *section) cutHours(from, until protocol.Instant) (sum float32) {
	for _, cut := range s.cuts {
		if begins, ends := max(from, cut.From.Start()), min(until, cut.Until.Start()); begins < ends {
			sum, from = sum+hours(ends.Sub(begins)), ends
		}
	}
	return sum
}

// watchOverride counts the time since the device was last watched, however long that is: an override made during
// a silence or a failover comes with the hours in which it could have been. Preheating and recovery do not count.
func (s *section) watchOverride(d *device, plan *protocol.Plan) {
	since, was := d.watchedAt, d.watchedMode
	d.watchedAt, d.watchedMode = d.heard, d.Mode
	if was == protocol.ModeNormal || was == protocol.ModeOverride || plan == nil {
		return
	}
	o, exposed := &s.overrides, s.cutHours(since, min(d.heard, plan.CutEnd.Start()))
	if o.hours += float64(exposed); exposed > 0 && d.Mode == protocol.ModeOverride {
		o.count++
	}
	if o.count > 2*recentOverrides {
		o.count, o.hours = o.count/2, o.hours/2
	}
}

// overrideRate returns the share of a section's homes that is expected to override in each hour of a cut, and its standard deviation.
func (s *section) overrideRate() (rate, doubt float64) {
	past := s.models.pastOverrides
	count, hours := guessedOverrides.count+past.count, guessedOverrides.hours+past.hours
	// However many were counted, they weigh no more than the few whose chance error is the nightly spread.
	weight := 1 / (1 + nightlySpread*nightlySpread*past.count)
	own := s.overrides
	left := max(1-own.count/recentOverrides, 0)
	count, hours = own.count+left*(weight*count-guessedOverrides.count), own.hours+left*(weight*hours-guessedOverrides.hours)
	rate = count / hours
	return rate, rate * max(1/math.Sqrt(count), nightlySpread)
}

// OverrideRate returns the share of a section's homes expected to override in each hour of a cut.
func (m *Models) OverrideRate(feeder string) (rate float64) {
	if s := m.section(feeder); s != nil {
		rate, _ = s.overrideRate()
	}
	return rate
}
