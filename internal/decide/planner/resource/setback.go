package resource

import (
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/protocol"
)

// setpointStep is the degrees between the setpoints that thermostats on sale take.
const setpointStep = 0.5

// holdBySetpoint narrows what a house can give when a hub holds it by lowering its setpoint. The thermostat then
// heats by itself around that setpoint, which is above the floor, and a run goes on to the top of its deadband.
func (s *Store) holdBySetpoint(rated, sag float32, metered bool) {
	s.Floor = max(0, s.Floor-measure.Degrees(protocol.SetBackLoss))
	s.Deepest = min(s.Deepest, s.Floor-min(floorClearance, (s.Floor+sag)/4))
	s.Boost = setpointStep * float32(int(s.Boost/setpointStep))
	// A setpoint cannot limit its power, so the hub lets it run only under a cap that covers its nameplate.
	if s.Turn = max(s.Turn, rated); metered {
		// Its defrosts run the strips, whatever the setpoint. Those of a unit with no meter are in the other load.
		s.Turn, s.Passing = s.Turn+s.Surge, s.Surge
	}
	s.Least, s.Grain = s.Turn, s.Turn
	s.setBack = s.Band > 0
}
