package planner

import (
	"cmp"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// allowForHub adds to the reserve for a device that has a plan, and whose hub cannot make it obey or may be dead.
// A home's devices must come one after another.
func (s *site) allowForHub(u *allocate.Unit, d *Device, account *ledger.Account, now protocol.Minute) {
	switch {
	case account.End() <= now:
	case d.Disobeys:
		s.AddDisobeying(u.Unbounded + u.Surge)
	case !d.Silent || u.Overriding || !d.Abilities.Has(protocol.Tethered):
	case forecast.GivenBack(d.Abilities, d.Mode, d.Heard.Minute(), account.Acknowledged()):
		s.AddDisobeying(u.Unbounded + u.Surge)
	case d.Mode == protocol.ModePlan && d.Power <= 0 && (u.Felt || d.Nameplate.Kind == grid.CarCharger):
		s.AddSilentHub(u.Home, u.Drain[0]) // left held, a heater only keeps its floor, and a charger its schedule
	default:
		// No setpoint that a heater was left with starts strips. A tank that starts itself fills up, and a battery goes back to its own programme.
		s.AddSilentHub(u.Home, u.Unbounded+measure.KW(max(-d.Power, 0)))
	}
}

// silentHubs counts the devices that have plans, and whose hubs may be dead.
func (t *Transformer) silentHubs(now protocol.Minute) (count int) {
	for _, d := range t.devices {
		if d.Silent && d.Abilities.Has(protocol.Tethered) && t.Ledger.Accounts[d.Account].End() > now {
			count++
		}
	}
	return count
}

// tolerance returns how far a site's headroom may fall before that is committed. It never hides a device that is adrift.
func (s *site) tolerance() protocol.Watts {
	usual := s.view.Limit / 20
	return min(usual, cmp.Or(measure.Watts(s.Adrift()/2), usual))
}

// lockRun keeps a heater behind a hub on until its turn has lasted a minimum run. No setpoint can end that run,
// so its hub would decline a plan that did, and the turn would be taken twice: by it, and by the neighbour that got it.
func lockRun(u *allocate.Unit, plan *protocol.Plan, now protocol.Minute) {
	if u.BySetpoint && u.Initial.On && u.MinRun > 0 && plan != nil && plan.Caps.At(now) > 0 {
		u.Initial.Settles = u.MinRun + measure.Hours(plan.Caps[plan.Caps.Index(now)].From+1-now)
	}
}
