package judge

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// Stance says what can be asked of a device's neighbour.
type Stance int

// The stances.
const (
	Keeps   Stance = iota // it may follow any plan that it has been sent
	Yields                // it can be made to give up its turns
	Unknown               // the dispatcher cannot know its plan, so it may run at any time
)

// LoadIfFreed returns the highest load on a transformer between two minutes, by the judge's own count under the given figures,
// if one device were let go now and those that can yield gave up every turn. No withdrawal could make it any less.
func (j *Judge) LoadIfFreed(transformer string, f *Figures, device string, stance func(device string) Stance, now, until protocol.Minute) (peak protocol.Watts) {
	loads := make([]float64, max(0, until-now))
	listed := map[*deviceLog]bool{}
	for i := range f.Devices {
		d := j.device(f.Devices[i].Device)
		listed[d] = true
		h, behind := houseOf(&f.Devices[i]), d.debt
		behind.advance(d.following, now)
		var own []demand
		if d.id == device {
			if d.following != nil && d.following.Caps.At(now) != protocol.Free {
				behind.owed = max(behind.owed, h.swing)
			}
			own = h.worstOf(nil, new(protocol.Plan), behind.owed, 0, now)
		}
		for _, plan := range d.plans {
			if d.id != device && d.possible(plan.Version) {
				own = h.worstOf(own, plan.Plan, behind.owed, 0, now)
			}
		}
		its := Keeps
		if d.id != device {
			its = stance(d.id)
		}
		for k := range loads {
			switch {
			case its == Unknown:
				loads[k] += h.rated
			case its == Yields && d.following != nil && !d.following.Hold.Any() && d.following.Caps.At(now+protocol.Minute(k)) != protocol.Free:
			case k >= len(own):
				loads[k] += h.normal
			case d.held == 0:
				loads[k] += max(own[k].total, h.normal)
			default:
				loads[k] += own[k].total
			}
		}
	}
	// One that has moved away still has the turns of plans that were booked here.
	ledger := j.ledger(transformer)
	for _, d := range slices.DeleteFunc(slices.Clone(ledger.devices), func(d *deviceLog) bool { return listed[d] || stance(d.id) == Yields }) {
		charges := chargesOf(d.mayHold(ledger, now, nil), now)
		for k := range loads {
			turn, _ := charges.at(now + protocol.Minute(k))
			loads[k] += float64(turn)
		}
	}
	for k, load := range loads {
		peak = max(peak, protocol.Watts(load)+f.otherLoad(now+protocol.Minute(k)))
	}
	return peak
}
