package owner

import (
	"fmt"

	"northmere.example/rebound/schema"
)

// hearCheck takes what the planner's check has found, and tells the host of a peak that bookings have made, and again if they raise it.
func (s *section) hearCheck() {
	found := s.planner.NewPeak()
	if !found.Booked {
		s.toldPeak = 0
	} else if share := found.Load.KW() / found.Ceiling.KW(); share > s.toldPeak+0.01 {
		s.toldPeak = share
		s.owner.effects.BookedPeaks = append(s.owner.effects.BookedPeaks, fmt.Sprintf("%.1f%% of the ceiling of %s at %s, as booked by %s",
			100*share, s.stored().Feeder, found.At.Start().Time().Format(stamp), s.owner.now.Time().Format(stamp)))
	}
	s.newPeak = found
}

const stamp = "2006-01-02T15:04Z07:00"

func (o *Owner) newPeakAlarms() (alarms []schema.Alarm) {
	for _, s := range o.sections {
		if p, feeder := s.newPeak, s.stored().Feeder; p.At > o.now.Minute() {
			alarms = append(alarms, schema.Alarm{
				ID: "new_peak:" + feeder, Code: "new_peak", Severity: schema.Warning, Feeder: feeder, KW: (p.Load - p.Ceiling).KW(),
				Message: fmt.Sprintf("If its homes get no newer plans, the feeder is expected to reach %.0f kW in %s, against a ceiling of %.0f kW.",
					p.Load.KW(), schema.Count(int(p.At-o.now.Minute()), "minute"), p.Ceiling.KW()),
			})
		}
	}
	return alarms
}
