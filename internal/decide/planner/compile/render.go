// Package compile turns a simulation's schedules into plans, and fits those into a ledger.
package compile

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

const (
	// Neighbours restart, and end their plans, over this many different minutes.
	staggerMinutes = 8
	// fallbackPeriod is the length of the duty cycle of a device with no clock.
	fallbackPeriod protocol.Minute = 60
	// mostSteps leaves some of a plan's steps in hand for NextWave, which adds the present and may split turns.
	mostSteps = protocol.MaxSteps * 3 / 4
)

// Wish is a plan that the planner would like a device to hold.
type Wish struct {
	// Account is its position in the ledger, which can change. Its slot cannot.
	Account int
	Slot    grid.Slot
	Plan    *protocol.Plan
	// For is as in a ledger.Grant.
	For []protocol.EventID
	// From is the minute from which it replaces the plan that the device follows, if that is not as soon as it can.
	From protocol.Minute
	// Until, unless it is zero, is the minute from which that plan stays as it is, since an event needs the device from then.
	Until protocol.Minute
	// Lingers, unless it is zero, is the minute until which it may keep the old plan's last turns, for lack of room for its own.
	Lingers protocol.Minute
	// StandsBy, unless it is zero, is the minute until which it may keep the pickup schedule that its device has.
	StandsBy protocol.Minute
	// Near means that its last cut is near enough for its restart slot to be moved out of it.
	Near bool
	// Slack is how much more its home could go without than it does under the plan, and stay off its floor.
	// Few wishes need it, so it is worked out on demand, for their account.
	Slack func(account int) Course
	// First means that it comes from a round of first plans, which no wave may follow.
	First bool
	// Again means that it is worth sending even if it changes nothing, since only a new version shows that a cancel is met.
	Again bool
	// Needed means that the plan which it replaces no longer suits its orders or its device.
	Needed bool
	// Urgent means that its transformer has been derated, or that the old plans would take a home there near its floor. It then keeps no turn that may be in the way.
	Urgent bool
	// Stalled counts the waves that have not met it, since neighbours kept turns that it needs.
	Stalled int
	// Follows means that it must wait until most of its neighbours have answered their plans.
	Follows bool
	// GivenUp has the minutes in which the transformer's limit is not to be kept, so that no turn may stand in them.
	GivenUp []grid.Span
	// Settled has the cuts in which it may cap no minute that the device's plan leaves free.
	Settled []commitment.Span
}

// Lasting returns the wish as it can be kept, once the round that made it is over.
func (w Wish) Lasting() Wish {
	slack := w.slack()
	w.Slack = func(int) Course { return slack }
	return w
}

func (w *Wish) slack() Course {
	if w.Slack == nil {
		return nil
	}
	return w.Slack(w.Account)
}

// Expected returns the plan that a device will most likely follow, or nil if none is in force.
func Expected(account *ledger.Account, now protocol.Minute) *protocol.Plan {
	plan := account.Newest()
	if plan != nil && plan.AdoptBy+constraint.Lead <= now {
		plan = account.Acknowledged()
	}
	if plan == nil || plan.End() <= now {
		return nil
	}
	return plan
}

// Sample reads a schedule once in each step, for a transformer with the given phase.
func Sample(f *constraint.Frame, schedule protocol.Schedule, phase protocol.Minute) []float32 {
	series, limit := f.Series(), allocate.Free
	for k := range series {
		// Late in the step, to see a restart that was staggered.
		at := (f.Boundary(k, phase) + 2*f.Boundary(k+1, phase)) / 3
		for ; len(schedule) > 0 && schedule[0].From <= at; schedule = schedule[1:] {
			if limit = measure.KW(schedule[0].Watts); schedule[0].Watts == protocol.Free {
				limit = allocate.Free
			}
		}
		series[k] = limit
	}
	return series
}

// Render completes a plan with a unit's ideal. It leaves the time before the origin to NextWave. Old is the plan that the device follows, or nil.
func Render(plan, old *protocol.Plan, t *constraint.Timeline, s *allocate.Site, u *allocate.Unit) {
	plan.Caps = renderCaps(plan.CutEnd, old != nil && old.Restart < t.Origin() && old.CutEnd >= plan.CutEnd, t, s.Phase, u)
	if old != nil && plan.CutEnd != 0 && plan.CutEnd <= t.Origin() && t.Origin() < old.CutEnd {
		plan.Caps = handOver(plan.Caps, old.Caps, t.Origin(), t.Origin()+protocol.Minute(u.Home%staggerMinutes), u.Ideal.Caps[1] > 0)
	}
	plan.FloorBelow, plan.Reserve = u.FloorBelow, u.Reserve
	for k := 1; u.Supply != nil && k <= len(t.Steps); k++ {
		limit := protocol.Free
		if k < len(t.Steps) && len(plan.Discharge) < mostSteps {
			limit = inWatts(u.Ideal.Supply[k])
		}
		plan.Discharge = plan.Discharge.Then(t.Boundary(k, s.Phase), limit)
	}
	if k := u.Ideal.LiftUntil; k > 0 {
		plan.Boost, plan.BoostUntil = protocol.CentiC(100*u.Boost+0.5), t.Steps[k].From
	}
	index, homes := protocol.Minute(u.Home), protocol.Minute(s.Homes)
	plan.Fallback.Wait = constraint.Lead + index*fallbackPeriod/homes
	plan.Fallback.Until = max(commitment.LeavingTime, min(plan.End()-t.Origin(), protocol.Horizon)) + index*commitment.LeavingTime/homes
	if u.Supply == nil {
		// Its cycle is no heavier than its normal draw, and one that it can follow.
		duty := measure.Clamp(u.Allowance/u.Full, 0.05, 1)
		plan.Fallback.On = max(protocol.Minute(duty*float32(fallbackPeriod)), protocol.Minute(u.MinRun*60)+1)
		plan.Fallback.Period = max(fallbackPeriod, protocol.Minute(float32(plan.Fallback.On)/duty))
	}
}

// handOver keeps the old turns of a cut that ends at the origin, until the device's own minute in the stagger. Restarts are spread
// over those minutes, so the cut would first deepen if every turn stopped at once. A turn that would not go on does not begin.
func handOver(caps, old protocol.Schedule, origin, until protocol.Minute, goesOn bool) protocol.Schedule {
	running := old.At(origin-1) > 0
	return ledger.Rewrite(caps, origin, until, func(m protocol.Minute, limit protocol.Watts) protocol.Watts {
		if running = running && old.At(m) > 0; limit == 0 && (running || goesOn && old.At(m) > 0) {
			return old.At(m)
		}
		return limit
	})
}

// DropIdleBoost takes the boost out of a plan unless it holds the heater back afterwards. A plan that was trimmed or withdrawn may no longer do so.
func DropIdleBoost(plan *protocol.Plan, rated protocol.Watts, now protocol.Minute) {
	after := plan.Caps[max(plan.Caps.Index(plan.BoostUntil), 0):]
	holds := slices.ContainsFunc(after, func(step protocol.Step) bool { return step.Watts != protocol.Free && step.Watts < rated })
	if plan.BoostUntil <= now || !holds {
		plan.Boost, plan.BoostUntil = 0, 0
	}
}

func inWatts(limit float32) protocol.Watts {
	if limit == allocate.Free {
		return protocol.Free
	}
	return measure.Watts(limit)
}

func renderCaps(cutEnd protocol.Minute, restarted bool, t *constraint.Timeline, phase protocol.Minute, u *allocate.Unit) protocol.Schedule {
	stagger, shortest := protocol.Minute(u.Home%staggerMinutes), protocol.Minute(u.MinRun*60)+1
	var room [protocol.MaxSteps]protocol.Step
	caps, last := protocol.Schedule(room[:0]), protocol.Free
	for k := 1; k <= len(t.Steps) && (last != protocol.Free || len(caps) < mostSteps); k++ {
		limit := protocol.Free
		if k < len(t.Steps) && len(caps) < mostSteps {
			limit = inWatts(u.Ideal.Caps[k])
		}
		if limit == last {
			continue
		}
		from := t.Boundary(k, phase)
		resumes := limit > 0 || limit == protocol.Free && last == 0 && k < len(t.Steps)
		switch {
		case resumes && from >= cutEnd && !restarted:
			caps, restarted = caps.Then(from, 0), true
			// Light air takes short turns, and its restarts go on for hours. Each takes over a neighbour's turn, and put off would leave half of that unused.
			if from < cutEnd+constraint.FineStep || !u.LightAir {
				from += max(0, min(stagger, t.Boundary(k+1, phase)-from-shortest))
			}
		case limit == protocol.Free && from > cutEnd && slices.ContainsFunc(u.Ideal.Caps[k:], func(later float32) bool { return later != allocate.Free }):
			// It is let go for a while, in place of a neighbour that runs until then.
		case limit == protocol.Free && len(caps) > 0 && from != cutEnd:
			from = max(from-stagger, caps[len(caps)-1].From+1)
		}
		caps, last = caps.Then(from, limit), limit
	}
	return slices.Clone(caps)
}
