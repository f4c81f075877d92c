package settle

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
)

// bystanders sums the devices that an event's cut has in its scope, and has given no plan.
type bystanders struct {
	load float32 `wire:"1"`
	// luck is the variance of the draw of those that are left alone.
	luck float32 `wire:"2"`
	// catchingUp is the watts by which the rest pass their baselines, unless another event is cutting them.
	catchingUp float32 `wire:"3"`
	// unshared is the load of the devices that have its plan and no other cut's, and unsharedOver the watts by which they pass it.
	unshared     float32 `wire:"4"`
	unsharedOver float32 `wire:"5"`
}

func (b *Book) addBystander(sum *bystanders, s *sheet, a *account, sample *forecast.Sample) {
	holds := func(a *account) bool { return a.cutsAround(s.through) && b.roll.Role(sample.Slot, a.ID).Planned }
	if !a.cutsAround(s.through) {
		return
	}
	normal := sample.Scale * max(sample.Normal, 0)
	shared := slices.ContainsFunc(s.accounts, func(other *account) bool { return other != a && holds(other) })
	var over float32
	if !shared && b.now.Sub(sample.At) <= forecast.SilentAfter {
		over = sample.Scale * (float32(min(max(sample.Power, -sample.Most), sample.Most)) - sample.Normal)
	}
	if holds(a) {
		if !shared {
			sum.unshared, sum.unsharedOver = sum.unshared+normal, sum.unsharedOver+over
		}
		return
	}
	if sum.load += normal; sample.Alone {
		sum.luck += normal * max(sample.Scale*sample.Running-normal, 0)
	} else {
		sum.catchingUp += over
	}
}

// cutsAround reports whether energy that is booked about a minute may be of its cut.
func (a *account) cutsAround(m protocol.Minute) bool { return a.cuts(m+1) || a.cuts(m-2) || a.cuts(m) }

// takeBystanders takes a minute's sum. What they last were in the cut stands for the gaps that are filled later.
func (a *account) takeBystanders(sum bystanders, now protocol.Minute) {
	const turnMinutes = 10
	if !a.cutsAround(now) {
		return
	}
	if was := a.bystanders; was.load > 0 && now > a.Start {
		smooth := func(was, is float32) float32 { return was + (is-was)/float32(min(now-a.Start, turnMinutes)) }
		sum.catchingUp, sum.unsharedOver = smooth(was.catchingUp, sum.catchingUp), smooth(was.unsharedOver, sum.unsharedOver)
	}
	a.bystanders = sum
}

// swamped reports whether it holds so few devices that the others' thermostats may swing by more than it promised.
func (a *account) swamped() bool {
	promised := float32(a.Admitted)
	return !a.Shed && promised > 0 && 2*a.bystanders.load > a.load && promised*promised < bandWidth*bandWidth*a.bystanders.luck
}

// byPhase reports whether the events that cut in a minute are all swamped. Means would then say little, so each device is measured against its own cycle.
func (p *poster) byPhase(m protocol.Minute) (swamped bool) {
	for _, t := range p.targets {
		if t.event.cuts(m) {
			if swamped = t.swamped; !swamped {
				break
			}
		}
	}
	return swamped
}
