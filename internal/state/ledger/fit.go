package ledger

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// maxTrims bounds the work spent on fitting one plan.
const maxTrims = 200

// Fit tries as much of p as fits. Wherever a turn has no room, it is cut back to the cap of the plan that the
// device follows, which may be nil. Wherever the device would be free and has no room to catch up, it is held
// off. Nothing changes before minute from. Fit rewrites p's schedules, keeps p, and reports whether it fits now.
func (d *Draft) Fit(account int, p, follows *protocol.Plan, from protocol.Minute) bool {
	a := &d.ledger.Accounts[account]
	d.trimExport(account, p, from)
	d.KeepSupply(account, p)
	for range maxTrims {
		p.Restart = max(p.Restart, a.EarliestSlot(p, d.From))
		full, fits := d.Try(account, p)
		if fits {
			return true
		}
		trimmed := trim(p.Caps, follows, full, from, a.Nameplate.ShortestTurn())
		if slices.Equal(trimmed, p.Caps) || len(trimmed) > protocol.MaxSteps || trimmed.End() > d.From+protocol.Horizon {
			break
		}
		p.Caps = trimmed
	}
	d.Undo(account)
	return false
}

// trim returns caps less what they add in the quarter of an hour around a minute that is full.
func trim(caps protocol.Schedule, follows *protocol.Plan, full, earliest, shortestTurn protocol.Minute) protocol.Schedule {
	from, until := full, (full/Block+1)*Block
	if i := caps.Index(full); i >= 0 {
		if full-caps[i].From < shortestTurn {
			from = caps[i].From
		}
		if i+1 < len(caps) && caps[i+1].From < until+shortestTurn {
			until = caps[i+1].From
		}
	}
	if from = max(from, earliest); from >= until {
		return caps
	}
	if caps.At(full) == protocol.Free {
		return Map(caps, from, until, func(protocol.Watts) protocol.Watts { return 0 })
	}
	return WithoutAdditions(caps, follows, from, until)
}

// WithoutAdditions returns caps less what they add, in a range of minutes, to the plan that a device follows, which may be nil.
func WithoutAdditions(caps protocol.Schedule, follows *protocol.Plan, from, until protocol.Minute) protocol.Schedule {
	followed := cursor{watts: protocol.Free}
	if follows != nil {
		followed.rest = follows.Caps
	}
	return Rewrite(caps, from, until, func(m protocol.Minute, wanted protocol.Watts) protocol.Watts {
		followed.advance(m)
		switch held := followed.watts; {
		case wanted > 0:
			return max(0, min(wanted, held))
		case wanted == protocol.Free && held == 0:
			return 0
		}
		return wanted
	})
}

// Map returns a copy of a schedule, with each value in a range of minutes passed through change.
// It goes step by step, so the range may be open at either end.
func Map(s protocol.Schedule, from, until protocol.Minute, change func(protocol.Watts) protocol.Watts) protocol.Schedule {
	if from >= until {
		return s
	}
	result := slices.Clone(s[:s.Index(from-1)+1]).Then(from, change(s.At(from)))
	for _, step := range s[s.Index(from)+1 : s.Index(until-1)+1] {
		result = result.Then(step.From, change(step.Watts))
	}
	if until == Never {
		return result
	}
	return append(result.Then(until, s.At(until)), s[s.Index(until)+1:]...)
}

// Rewrite is Map for a change that depends on the minute. It visits each one, so the range must lie within a plan's reach.
func Rewrite(s protocol.Schedule, from, until protocol.Minute, change func(protocol.Minute, protocol.Watts) protocol.Watts) protocol.Schedule {
	result := append(make(protocol.Schedule, 0, len(s)+2), s[:s.Index(from-1)+1]...)
	at := cursor{s, protocol.Free}
	for m := from; m < until; m++ {
		at.advance(m)
		result = result.Then(m, change(m, at.watts))
	}
	result = result.Then(until, s.At(until))
	return append(result, s[s.Index(until)+1:]...)
}
