package owner

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
)

// LaterOutlook implements planner.Section.
func (s *section) LaterOutlook(at protocol.Instant) *forecast.Outlook {
	return s.owner.models.LaterOutlook(s.stored().Feeder, s.owner.now, at)
}
