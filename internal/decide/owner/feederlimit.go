package owner

import (
	"fmt"
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/schema"
)

// FeederAlarms implements views.Owner.
func (v viewed) FeederAlarms() (alarms []schema.Alarm) {
	for _, s := range v.sections {
		p := s.protection.feeder
		limited := slices.ContainsFunc(s.protectingLimits(), func(l planner.Limit) bool { return l.Only == nil && l.Watts.End() > v.now.Minute() })
		if feeder := s.stored().Feeder; limited && p.ProtectedMinutes > 0 {
			alarms = append(alarms, schema.Alarm{
				ID: "beyond_feeder_limit:" + feeder, Code: "beyond_feeder_limit", Severity: schema.Warning, Feeder: feeder,
				Message: fmt.Sprintf("Protection cannot keep the feeder under its share of its order's limit and keep its homes warm. It is expected to pass it for %s in the next nine hours, and to reach %.0f kW. An event can cut deeper.",
					schema.Count(int(p.ProtectedMinutes), "minute"), p.ProtectedPeak),
			})
		}
	}
	return alarms
}

func feederOverload(share schema.FeederShare, p planner.FeederProspect) schema.FeederOverload {
	return schema.FeederOverload{
		FeederShare: share,
		PeakKW:      math.Round(float64(p.Peak)), ProtectedPeakKW: math.Round(float64(p.ProtectedPeak)), OverMin: int(p.Minutes), ProtectedOverMin: int(p.ProtectedMinutes),
	}
}
