package shard

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// checkAtFormat4 is check as entries of that format mean it. It has a load model of its own.
func (f *FreeHome) checkAtFormat4(a *applier, t *Transformer, slots []grid.Slot) error {
	trial := f.trial(a, t, slots)
	var draft ledger.Draft
	draft.Open(trial, ledger.Headroom{}, nil, a.now, a.now+Notice+ledger.LongestCatchUp)
	own, unyielding := make([]protocol.Watts, len(draft.Room)), make([]protocol.Watts, len(draft.Room))
	swings, lost := make([]swing, len(draft.Room)), make([]protocol.Watts, len(draft.Room))
	for i := range trial.Accounts {
		account, plan := &trial.Accounts[i], t.Ledger.Accounts[i].Newest()
		d := &a.Devices[account.Slot]
		releasing := slices.Contains(slots, account.Slot) && !account.Departed && d.OverriddenUntil <= a.now
		yields := a.Yields(account, a.now) && !slices.Contains(f.Silent, d.ID)
		for _, span := range draft.AppendCharge(nil, i) {
			for m := span.From; m < span.Until; m++ {
				load := max(span.Load, span.CatchUp)
				switch {
				case releasing:
					// One that owes nothing still goes back to its thermostat, in the minutes that its plan would have held it.
					if load = span.CatchUp; load == 0 && plan != nil && plan.Caps.At(m) != protocol.Free {
						load = span.Load
					}
					own[m-a.now] += load
				case a.UnsureUntil(account) > a.now && d.OverriddenUntil <= a.now:
					// Its plan is unknown. At rated power for each such neighbour, no home could be released until all had answered.
					// So they count as they have drawn together: one's turn begins about as another's ends.
					if slices.Contains(f.Lost, d.ID) {
						lost[m-a.now] += load
						continue
					}
					unyielding[m-a.now] += load
				case yields && account.Newest().Caps.At(m) != protocol.Free:
					continue
				default:
					unyielding[m-a.now] += load
				}
				swings[m-a.now].add(load, account.Draws())
			}
		}
	}
	for i := Notice; int(i) < len(own); i++ {
		other, _, _ := trial.Headroom.Parts(a.now + i)
		unyielding[i] += swings[i].margin() + min(lost[i], f.LostTurns)
		if total := own[i] + unyielding[i] + other; own[i] > 0 && total > t.Limit {
			return schema.Errorf(schema.Conflict, "releasing home %s would bring transformer %s to %.1f kW in %d minutes, against a limit of %.1f kW, "+
				"even with every reachable neighbour held off: %.1f kW for this home, %.1f kW for homes that are free or silent, and %.1f kW of other load; "+
				"wait for earlier releases to catch up, or force it", f.Home, t.ID, total.KW(), i, t.Limit.KW(), own[i].KW(), unyielding[i].KW(), other.KW())
		}
	}
	return nil
}

// swing is how far some free thermostats may be above their mean. Each is on or off, and may stay on for an hour.
type swing struct {
	variance int64
	most     protocol.Watts
}

func (s *swing) add(mean, rated protocol.Watts) {
	if 0 < mean && mean < rated {
		s.variance, s.most = s.variance+int64(mean)*int64(rated-mean), s.most+rated-mean
	}
}

// margin holds nine times in ten. A wider one would refuse releases on a street that is only doing what it does with no event.
func (s *swing) margin() protocol.Watts {
	const sigmas = 1.3
	return min(s.most, protocol.Watts(sigmas*math.Sqrt(float64(s.variance))))
}
