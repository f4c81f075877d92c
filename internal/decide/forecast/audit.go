package forecast

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// One coarse sensor says little of the weather, but the heat that a street has used and the readings of all its rooms say much,
// with or without a plan. So such houses keep a diary of their last hours, from which their zone is audited.

// audit is what the diaries of a zone have shown.
type audit struct {
	thermal.Audit `wire:"1"`
	// at is when they were last read, and supposed the balance temperature that the lessons then gave for that minute.
	at       protocol.Minute `wire:"2"`
	supposed float32         `wire:"3"`
	// warmer is the degrees by which the zone feels warmer than the lessons say, if the audit speaks for it.
	warmer float32 `wire:"4"`
	speaks bool    `wire:"5"`
	// owed is the degree-hours by which the last steps have turned out warmer than baselines took them to be.
	owed float32 `wire:"6"`
	// agreed says that it found what the lessons did, when the homes were last left alone.
	agreed bool `wire:"7"`
	// differed counts the audits running that have since found otherwise.
	differed protocol.Minute `wire:"8"`
	// cutAt is when a cut began since which most houses have been under plans, or zero.
	cutAt protocol.Minute `wire:"4152,since7"`
}

// stale reports whether plans have held the houses for too long for them to show the weather.
// Once its hours have no ordinary life in them, nothing pins the audit's level: what its model lacks of caps and of walls passes for a thaw.
func (a *audit) stale() bool {
	const anchored = 5 * 60 // minutes
	return a.cutAt != 0 && a.at-a.cutAt > anchored
}

// followHolds takes whether plans hold most of the houses, and the section's cuts.
func (a *audit) followHolds(most bool, cuts []Span) {
	if !most {
		a.cutAt = 0
	} else if a.cutAt == 0 && slices.ContainsFunc(cuts, func(cut Span) bool { return cut.From <= a.at && a.at < cut.Until }) {
		a.cutAt = a.at
	}
}

// owedHours is the time in which baselines make that up, since minutes that have been booked are not reckoned again.
const owedHours = 0.5

// warmth returns the degrees that baselines are to add to the lessons' weather.
func (a *audit) warmth() float32 { return a.Felt(thermal.AuditSteps-1) + a.owed/owedHours }

// lasting returns the part of warmer that forecasts are to keep.
func (a *audit) lasting() float32 {
	if !a.speaks {
		return 0
	}
	return a.warmer - a.owed/owedHours
}

// audited reports whether the house has a place in its zone's audit.
func (d *device) audited() bool { return d.diary != nil && d.diary.size > 0 }

// exactStep is that of a sensor through which one house shows the weather by itself, to its tracker.
const exactStep = 0.05

// needsAudit reports whether its baseline rests on its zone's weather, and its reports can show that.
func (d *device) needsAudit() bool {
	return d.plant.Kind != grid.Furnace && d.timed == nil && !d.unteachable() && (d.step() > exactStep || d.mirror == nil || d.hidesFromTracker())
}

// hidesFromTracker reports whether it modulates in a house that may have no walls. It then shows too little before a cut, however exact its sensor.
// Trackers keep those with strips, since an audit does not know that a cap changes what their defrosts cost.
func (d *device) hidesFromTracker() bool {
	return d.steers() && d.plant.Strips == 0 && !d.transformer.zone.mirrors.crowd.Walled()
}

// auditZone keeps a zone's diaries, and reads them after each lesson's time.
func (s *section) auditZone(z *zone, now protocol.Instant) {
	a, until := &z.audit, now.Minute()/lessonMinutes*lessonMinutes
	var houses []*device
	const mostExact = 250 // more would add little. The others each need a diary, since only the audit shows how they are built
	var heaters, needing, exact, held int
	var loss mean
	s.eachHeater(z, func(d *device) {
		if d.plant.Kind != grid.Furnace {
			heaters++
		}
		keeps := d.needsAudit()
		if keeps && d.step() <= exactStep && !d.hidesFromTracker() {
			needing, exact, keeps = needing+1, exact+1, exact < mostExact
		} else if keeps {
			needing++
		}
		if keeps {
			d.keepDiary(now, until != a.at)
		} else {
			d.diary = nil
		}
		if until != a.at && d.diary != nil && len(d.diary.pages) >= fewestPages && d.house.Loss > 0 {
			if houses = append(houses, d); !d.undisturbed(now) {
				held++
			}
			loss.add(d.house.Loss*d.plant.Rated/1000, unlimited)
		}
	})
	if until == a.at {
		return
	}
	if len(houses) == 0 {
		*a = audit{Audit: thermal.Audit{Values: a.Values, Noise: a.Noise}, at: until, supposed: z.taughtAir(until).Balance}
		return
	}
	a.Advance(max(int((until-a.at)/lessonMinutes), 0), 0)
	a.at, a.supposed = until, z.taughtAir(until).Balance
	a.followHolds(2*held > len(houses), s.cuts)
	// Lessons show the weather well enough through exact sensors, in homes that are left alone. The audit is then only kept ready.
	const idleMinutes, fewIn = 30, 10
	wanted := 2*exact < needing || fewIn*held > len(houses)
	if !wanted && !a.speaks && a.agreed && exact == needing && until%idleMinutes != 0 && len(houses[0].diary.pages) > provenPages {
		return
	}
	var air [thermal.AuditSteps]thermal.Air
	for i := range air {
		air[i] = z.taughtAir(until - protocol.Minute(thermal.AuditSteps-i)*lessonMinutes + lessonMinutes/2)
	}
	accounts, entries := make([]thermal.Account, len(houses)), make([]thermal.Entry, len(houses)*thermal.AuditSteps)
	for i, d := range houses {
		accounts[i] = d.account(until, &air, entries[i*thermal.AuditSteps:][:0])
		d.diary.size = sqrt(accounts[i].Loss * loss.value) // a house that loses more is partly larger, and partly leakier
		accounts[i].Size = d.diary.size
	}
	const rounds, revised = 2, 6 // steps
	before := a.Audit
	for i := 0; i < rounds && !a.stale(); i++ {
		a.Fit(accounts)
	}
	a.owed *= 1 - thermal.AuditHours/owedHours
	for i := thermal.AuditSteps - revised; i < thermal.AuditSteps; i++ {
		a.owed += (a.Felt(i) - before.Felt(i)) * thermal.AuditHours
	}
	// Through exact sensors, it overrules the lessons only if it agreed with them, and has since kept finding a clear change.
	const clearChange, audits = 2, 3 // degrees
	was, found := a.warmer, z.auditedWarmth(houses, now)
	lasting := found - a.owed/owedHours
	if !wanted {
		a.agreed = max(lasting, -lasting) < clearChange*0.75
	}
	sure := 2*exact < needing || a.speaks || count(&a.differed, a.agreed && max(lasting, -lasting) > clearChange) >= audits
	if a.speaks, a.warmer = wanted && sure && len(houses) >= fewestHeld && 3*needing > heaters, 0; a.speaks {
		a.warmer = found
	}
	z.gust += was - a.warmer
}

// auditedWarmth returns the degrees by which the houses feel warmer than the lessons say. Those with no mirror depend on that, and so count most.
func (z *zone) auditedWarmth(houses []*device, now protocol.Instant) float32 {
	const mirroredShare = 0.1
	var own, weights float32
	for _, d := range houses {
		if d.undisturbed(now) {
			d.diary.warmth = d.diary.own.Warmth()
		}
		weight := d.house.Loss * d.plant.Rated / d.plant.Output(z.now)
		if d.mirrored() {
			weight *= mirroredShare
		}
		own, weights = own+weight*d.diary.freeHeat(), weights+weight
	}
	return z.audit.warmth() + own/weights
}

// rebaseAudit leaves the weather that the audit has found as it was, whatever the lessons or a new forecast have since made of theirs.
func (z *zone) rebaseAudit() {
	a := &z.audit
	if a.at == 0 {
		return
	}
	change := z.taughtAir(a.at).Balance - a.supposed
	a.Advance(0, change)
	if a.supposed += change; a.speaks {
		a.warmer -= change
	}
}

// auditedBody returns the house and the weather that it feels.
func (d *device) auditedBody() thermal.Body {
	z := d.transformer.zone
	b := z.audit.Body(&d.diary.own, d.house.Loss*d.plant.Rated/1000, d.diary.size)
	b.Balance, b.COP = z.taughtNow+z.audit.warmth()+d.diary.freeHeat(), z.now.COP
	return b
}
