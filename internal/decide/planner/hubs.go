package planner

import (
	"cmp"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/protocol"
)

// allowForHub adds to the reserve for a device that has a plan, and whose hub cannot make it obey or may be dead.
func (s *site) allowForHub(u *allocate.Unit, d *Device, planned bool) {
	switch {
	case !planned:
	case d.Disobeys:
		s.AddDisobeying(u.Unbounded + u.Surge)
	case !d.Silent || u.Overriding || !d.Abilities.Has(protocol.Tethered):
	case d.Mode == protocol.ModePlan && d.Power <= 0:
		s.AddSilentHub(u.Drain[0]) // left held, it only keeps its floor
	default:
		s.AddSilentHub(u.Unbounded) // no setpoint that it was left with starts strips
	}
}

// tolerance returns how far a site's headroom may fall before that is committed. It never hides a device that is adrift.
func (s *site) tolerance() protocol.Watts {
	usual := s.view.Limit / 20
	return min(usual, cmp.Or(measure.Watts(s.Adrift()/2), usual))
}
