package allocate

import (
	"northmere.example/rebound/internal/decide/planner/measure"
)

// closeStep ends a site's step, once the auction is decided.
func (x *Section) closeStep(s *Site, k int, deciding bool) {
	if !s.coasting {
		x.fetch(s, k)
		x.closeUnits(s, k)
	}
	if x.scoped(k) && s.Orders&x.InForce[k] != 0 {
		x.credit(s, k, s.Load(k), func(o *Scope) *float32 { return &o.Given[k] })
	}
	if deciding {
		x.releaseUnits(s, k)
	} else {
		s.noteOverload(&x.Steps[k], k)
	}
}

// closeUnits advances the units that were bidding, and then those that supply, which follow their homes' load.
func (x *Section) closeUnits(s *Site, k int) {
	for i := range s.bids {
		switch b, u := &s.bids[i], &s.Units[s.bids[i].unit]; {
		case !x.auction.wins(b):
		case b.forgoes:
			u.forgone += b.cap
		default:
			u.won, u.leaves = u.won+b.cap, u.leaves || b.leaves
		}
	}
	clear(x.homes[:s.Homes])
	for i := range s.Units {
		u := &s.Units[i]
		draw, before := u.idle, s.result.Load[k]
		if u.deciding {
			draw = x.award(s, u, k)
		}
		if x.homes[u.Home].draw += draw; u.Supply != nil {
			x.closeSupply(s, u, k)
		}
		u.load, u.pending = u.load+s.result.Load[k]-before, 0
	}
}

// award advances a unit under what it has won, and returns its draw.
func (x *Section) award(s *Site, u *Unit, k int) float32 {
	if u.Waits && u.Lift > 0 && !u.held && u.won == 0 {
		u.deciding = false
		return x.leaveFree(s, u, k, new(usage))
	}
	if u.leaves {
		u.deciding = false
		x.end(u, k, x.Steps[k].Elapsed)
		u.touched = true
		return x.leaveFree(s, u, k, new(usage))
	}
	if u.won < u.Least-supplyGrain/100 {
		u.won = 0
	}
	u.Ideal.Caps[k] = u.won
	return x.hold(s, u, k, u.won)
}

func (x *Section) closeSupply(s *Site, u *Unit, k int) {
	step, home := &x.Steps[k], &x.homes[u.Home]
	load := u.Supply.HomeLoad[k] + home.draw
	if u.deciding && u.enlisted && u.InScope.Has(k) && !u.leftToItself(k) {
		if u.forgone > 0 {
			u.limit = max(0, u.Supplying(u.limit, load, step.Hours)-u.forgone)
		}
		// The ledger takes a limit to be used in full, so it is no higher than the home could need.
		if !u.Supply.Exports {
			u.limit = min(u.limit, load+u.Supply.HomeLoad[k])
		}
		u.limit = min(u.Supply.Most, float32(int(u.limit/supplyGrain+0.5))*supplyGrain)
		u.Ideal.Supply[k] = u.limit
	} else if u.forgone > 0 { // it saves its charge
		u.limit, u.Ideal.Supply[k] = u.spentAnyway(k, step.Hours), 0
	}
	supply := u.Supplying(u.limit, load, step.Hours)
	home.draw -= supply
	u.Give(supply, k, step.Hours)
	s.result.Load[k] -= (1 - u.Overridden) * supply
	if u.held && step.Cutting {
		s.result.Given += (1 - u.Overridden) * (supply - u.OwnSupply(k)) * step.Hours
		u.debt.Hold(0, measure.Watts(u.limit), step.Until-step.From)
	}
}
