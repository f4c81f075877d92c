package settle

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

// A restore loses the plans that were made after its backup, and a device sends back only its last. Its total cannot stand
// in for the rest, since a house takes back what was withheld. So a cut in that time is taken to have been made as it was booked,
// unless the last plan shows that it was not. Either way the rows stay unconfirmed. They are held for an operator
// where no plan shows that the cut was made, or where nothing bears out how deep.

// standInForLostPlans gives the gap a plan for the minutes that the device's last one does not tell of.
func (g *gap) standInForLostPlans() {
	if last := g.own.last; last != nil && (last == g.earlier || last.End() == 0 && last.AdoptBy < g.at.Minute()) { // the backup's, or a bare version
		g.own.last = nil
	}
	g.doubted = nil
	known := g.until.Minute() + 1
	if g.own.last != nil {
		known = min(known, begins(g.own.last))
	}
	plan := *cmp.Or(g.earlier, new(protocol.Plan))
	for _, a := range g.sheet.accounts {
		from, until := max(a.Start, g.at.Minute()), min(a.End, known)
		if a.final || from >= min(a.End, g.until.Minute()) || !a.measures(g.entry) {
			continue
		}
		r := g.row(a.ID)
		end, told := g.toldEnd(a.ID)
		if r.leftOut && !told { // the log has the draw, so the plan that it lacks was never made
			continue
		}
		joined := !r.excused && (g.earlier == nil || !slices.Contains(g.earlier.Events, a.ID))
		if joined {
			g.addCut(&plan, a, from, until)
		}
		if told && end != 0 {
			g.givenUp = commitment.Span{From: end, Until: max(g.givenUp.Until, a.End)}
		}
		made := g.cutUntil(&plan, a.ID, from, until)
		if made < until {
			plan.Caps, plan.Discharge = overwrite(plan.Caps, made, a.until(), protocol.Free), overwrite(plan.Discharge, made, a.until(), protocol.Free)
		}
		switch minutes := (commitment.Span{From: from, Until: made}); {
		case !told || joined && a.offered.restored > 0:
			g.sizable = g.sizable || told
			g.doubted = append(g.doubted, doubted{a.ID, minutes, false})
		case from < made && !g.depthIsKnown(a):
			g.doubted, r.unsized.minutes = append(g.doubted, doubted{a.ID, minutes, true}), minutes
			g.askRoom(a)
		}
		gave := Restrains(&plan, from, made) || Restrains(g.own.last, max(from, known), a.End) && slices.Contains(g.own.last.Events, a.ID)
		r.gave = r.gave && from > a.Start || gave && !r.excused
		r.presumed = r.presumed || r.gave && !r.served
		r.served, r.awaited, r.estimated = r.served || r.gave, false, r.estimated || from < until
	}
	g.own.earlier = &plan
}

// addCut gives a plan the cut of a device that joined an event after the backup.
func (g *gap) addCut(plan *protocol.Plan, a *account, from, until protocol.Minute) {
	s := g.sample
	for m, baseline := range g.baselines {
		if m < from || m >= until {
			continue
		}
		depth := min(max(g.depth, a.joinersDepth())*a.promisedIn(m), 1)
		left := protocol.Watts((1 - depth) * max(baseline, 0))
		if s.Battery {
			left, plan.Discharge = 0, overwrite(plan.Discharge, m, m+1, s.Rated)
		}
		plan.Caps, plan.CutEnd = overwrite(plan.Caps, m, m+1, left), max(plan.CutEnd, until)
	}
}

// toldEnd returns when the cuts of the plan that the device sent back ended, and whether that tells of an event.
func (g *gap) toldEnd(event protocol.EventID) (protocol.Minute, bool) {
	return g.sentBack.CutEnd, slices.Contains(g.sentBack.Events, event)
}

// credited returns the baseline to book for minute m. A home that rests in its recovery earns nothing by that, though the restored event is still cutting.
func (g *gap) credited(m protocol.Minute, baseline, actual float32) float32 {
	if g.givenUp.Has(m) {
		return actual
	}
	return baseline
}

// cutUntil returns how far a cut was made, of the minutes for which a plan has it.
func (g *gap) cutUntil(plan *protocol.Plan, event protocol.EventID, from, until protocol.Minute) protocol.Minute {
	if end, told := g.toldEnd(event); told {
		return max(from, min(until, end))
	}
	if g.sample.Mode != protocol.ModeNormal || g.sample.Battery {
		return until
	}
	// Its plans have ended. If it could not yet have made up for the cut, they were withdrawn, and nothing says when.
	var owed float32
	for m, baseline := range g.baselines {
		draw := g.sample.Running
		if limit := plan.Caps.At(m); m >= from && m < until && limit != protocol.Free {
			draw = min(draw, float32(limit))
		}
		owed = max(owed+baseline-draw, 0)
	}
	if owed > 0 && g.until.Minute() < until+repayMinutes {
		return from
	}
	return until
}

// overwrite returns a copy of a schedule with some minutes changed.
func overwrite(s protocol.Schedule, from, until protocol.Minute, watts protocol.Watts) (changed protocol.Schedule) {
	for _, step := range s {
		if step.From < from {
			changed = changed.Then(step.From, step.Watts)
		}
	}
	changed = changed.Then(from, watts).Then(until, s.At(until))
	for _, step := range s {
		if step.From > until {
			changed = changed.Then(step.From, step.Watts)
		}
	}
	return changed
}

// offered is the most watts that an event's devices could give, if its plans may have been lost.
type offered struct {
	// all is for those that have had plans for it or may have, and restored for those that the backup had booked.
	all, restored float32
	homes         int
}

// joinersDepth returns the share of its draw that a device is taken to have given, if the backup had no plan for it.
// The planner spreads the ask over all homes, and goes no deeper in those that join than in those that it promised on.
func (a *account) joinersDepth() float32 {
	promised, all := float32(a.Admitted), max(a.offered.all, 1)
	if a.offered.restored == 0 {
		return promised / all
	}
	return min(max(promised, float32(a.AskPerHome)*float32(a.offered.homes))/all, promised/a.offered.restored)
}

// fitDepth deepens that cut if the device's energy total clearly lacks more. A total that lacks less shows nothing,
// since the home may have been preheated, or have caught up.
func (g *gap) fitDepth(drawn, supplied float32) {
	if !g.sizable || g.sample.Battery {
		return
	}
	const steps = 10
	missAt := func(depth float32) float32 {
		g.depth = depth
		g.standInForLostPlans()
		return g.miss(drawn, supplied)
	}
	best, leastMiss := float32(0), missAt(0)-driftError*drawn
	for step := 1; step <= steps; step++ {
		if miss := missAt(float32(step) / steps); miss < leastMiss {
			best, leastMiss = float32(step)/steps, miss
		}
	}
	missAt(best)
}

func (b *Book) sumOffered(s *sheet) {
	for _, a := range s.accounts {
		if a.offered = (offered{}); a.final || s.through <= a.Start {
			continue
		}
		b.source.Samples(s.feeder, func(sample *forecast.Sample) {
			if !a.covers(sample.Transformer) {
				return
			}
			facts, role := b.roll.Facts(sample.Slot), b.roll.Role(sample.Slot, a.ID)
			most := sample.Scale * max(sample.Normal+min(float32(sample.HomeLoad), float32(sample.Allowed(sample.Rated))), 0)
			if sample.First {
				a.offered.homes++
			}
			if facts.Unsure || facts.LostUntil > a.Start || role.Planned {
				a.offered.all += most
			}
			if role.Restored {
				a.offered.restored += most
			}
		})
	}
}
