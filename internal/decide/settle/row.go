package settle

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// row is one device's part in one event. Energy is in watt-minutes.
type row struct {
	event     protocol.EventID `wire:"1"`
	baseline  float32          `wire:"2"` // during the cut
	actual    float32          `wire:"3"`
	rebound   float32          `wire:"4"`
	served    bool             `wire:"5"` // it held a plan for the event
	overrode  bool             `wire:"6"`
	estimated bool             `wire:"7"` // some of the cut was never confirmed
	elsewhere float32          `wire:"8"` // the part of baseline less actual that belongs to other events
	// gave says that its plan restrained it during the cut, while it was in the programme.
	gave bool `wire:"9"`
	// defied says that it ignored that plan or had stopped heating, and raised that its resident turned up the heat or that it lost the plan.
	defied bool `wire:"10"`
	raised bool `wire:"11"`
	// freed says that it was overridden or released before the cut, and excused that it was otherwise let out by then.
	freed   bool `wire:"200"`
	excused bool `wire:"201"`
	// awaited says that it gave if it took a plan that it had not answered.
	awaited bool `wire:"202"`
	// through is how far it has been booked on an estimate that nothing will replace, or zero.
	through protocol.Minute `wire:"203"`
	// lingers says that the stay has ended, and the event still waits here for its device.
	lingers bool `wire:"204"`
	// distrusted says that it has ignored some plan, and had not won trust back when it was last seen in the cut.
	distrusted bool `wire:"540"`
	// late says that its home came into the event's scope only after the cut.
	late bool `wire:"840,since5"`
	// handedOn says that its home has left for another shard with some of the cut still to book, and is pooled there.
	// brought is what the home had then, in the stay that took it up.
	handedOn bool    `wire:"841,since5"`
	brought  *figure `wire:"842,since5"`
	// unproven says that it was overdue to start before the cut, and has drawn nothing since.
	unproven bool `wire:"760,since5"`
	// echoes and need are the sample's that its figures rest on. shared says that it has shared a meter, and echoed is the draw that was its echoes'.
	echoes uint8   `wire:"1762,since6"`
	need   float32 `wire:"1763,since6"`
	shared bool    `wire:"1764,since6"`
	echoed float32 `wire:"1765,since6"`
	// perNeed is the baseline that each unit of need would have had, as far as perNeedAt.
	perNeed   float32          `wire:"1766,since6"`
	perNeedAt protocol.Instant `wire:"1767,since6"`
	// adopted says that another save saw its whole cut. What the device has done on this time says nothing of that.
	adopted bool `wire:"740,since7"`
	// mayBurnGas is as in its last sample, or in any since neighbours were found to. fuelInDoubt says that nothing can tell whether it did.
	mayBurnGas  bool `wire:"741,since7"`
	fuelInDoubt bool `wire:"742,since7"`
	// held is as in totals. twinned says that nothing has shown its echoes to be of one meter.
	held    float32 `wire:"720,since7"`
	twinned bool    `wire:"721,since7"`
	// presumed says that it is not on the roll, and serves only if it had a plan that a restore lost.
	presumed bool `wire:"722,since7"`
	// figures and frozen are what is known against its own figures, and basis what has been put in their place.
	figures forecast.Figures `wire:"3400,since7"`
	frozen  freeze           `wire:"3401,since7"`
	basis   basis            `wire:"3402,since7"`
	// scale is the mean by which a heater's watts were corrected in the cut, or zero.
	scale float32 `wire:"3403,since7"`
	// Its plan capped it in so many of the minutes of the cut that an owner watched.
	capped  uint16 `wire:"3404,since7"`
	watched uint16 `wire:"3405,since7"`
	// leftOut says that its home is in the holdout.
	leftOut bool    `wire:"3406,since7"`
	unsized unsized `wire:"8750,since8"`
}

func (e *entry) findRow(event protocol.EventID) *row {
	for i := range e.rows {
		if e.rows[i].event == event {
			return &e.rows[i]
		}
	}
	return nil
}

func (e *entry) row(event protocol.EventID) *row {
	if r := e.findRow(event); r != nil {
		return r
	}
	e.rows = append(e.rows, row{event: event})
	return &e.rows[len(e.rows)-1]
}

// watch notes power cuts, and the device's part in each event.
func (e *entry) watch(sample *forecast.Sample, facts *Facts, roll Roll, held forecast.Held) {
	s := e.sheet
	e.kind, e.rated, e.housesRead, e.houses = sample.Kind, sample.Rated, sample.HousesRead, sample.Houses
	if e.hear(facts); slices.ContainsFunc(s.accounts, func(a *account) bool { return a.cuts(s.through - 1) }) {
		e.protection.add(sample)
	}
	if e.seen = s.through; sample.Dark {
		if e.darkUntil < s.through-1 {
			e.darkFrom = s.through - 2 // the reading that shows it is a little late
		}
		e.darkUntil = s.through
	}
	e.noteWarming(held(e.slot), s.through)
	e.notePlanned(held(e.slot), s.through)
	for _, a := range s.accounts {
		if a.final || s.through <= a.Start || a.End <= a.Start || !a.measures(e) {
			continue
		}
		r := e.row(a.ID)
		if r.adopted {
			continue
		}
		r.handedOn = r.handedOn && e.handing(s.through.Start())
		if e.at.Minute() <= a.End {
			e.watchCut(r, &a.Event, sample, roll, held(e.slot))
		}
		// It may take until its turns to show that a heater drew nothing in the cut for its own reasons.
		r.defied = r.defied || sample.StoppedAt != 0 && sample.StoppedAt <= a.Start && s.through <= a.until()
		if s.through <= a.until() {
			e.followEchoes(r, a, sample)
			r.unproven = sample.UnprovenAt != 0 && sample.UnprovenAt <= a.Start
			r.fuelInDoubt = (r.fuelInDoubt || r.defied && sample.Cleared && sample.Lagged) && sample.StandIn == forecast.Measured
			r.defied, r.distrusted = r.defied && (!sample.Cleared || sample.StoppedAt != 0), r.distrusted && !sample.Cleared
			r.defied = r.defied || sample.TimedSince != 0 && sample.TimedSince < a.End
		}
		r.watchFigures(a, sample, held(e.slot), s.through)
		r.judge(&a.Event, e.episodes, roll.Role(e.slot, a.ID))
	}
}

// watchCut notes what only passing reports and present plans can show, while some of a cut has yet to be booked.
func (e *entry) watchCut(r *row, event *Event, sample *forecast.Sample, roll Roll, plan *protocol.Plan) {
	r.overrode = r.overrode || event.cuts(sample.OverrodeAt) || event.cuts(sample.At.Minute()) && e.overriddenUnnoted(sample)
	r.defied, r.distrusted = r.defied || sample.DefiedAt >= event.Start, sample.Defiant
	if r.raised = r.raised || sample.Raised; r.gave {
		return
	}
	from, until := max(e.at.Minute(), event.Start), min(e.sheet.through, event.End)
	// A new owner books again from before a release that it already knows of.
	releasedLater := func(p grid.Episode) bool { return p.Kind == grid.Released && !p.Presumed && p.From >= from }
	// To the state, one that has just gone to another shard looks unenrolled.
	if !slices.ContainsFunc(e.episodes, releasedLater) && !e.handing(e.sheet.through.Start()) && roll.Excused(e.slot, event.ID, from) {
		r.excused = r.excused || from == event.Start
		return
	}
	role := roll.Role(e.slot, event.ID)
	holds := func(p *protocol.Plan) bool { return role.Planned && Restrains(p, from, until) }
	r.gave = role.Armed && (holds(plan) || holds(e.earlier) && (plan == nil || begins(plan) > from)) &&
		(sample.Mode != protocol.ModeOverride || sample.OverrodeAt >= from)
	e.sheet.unsaved = e.sheet.unsaved || r.gave
	r.awaited = r.awaited || !r.gave && slices.ContainsFunc(roll.Unanswered(e.slot), holds) && e.sheet.through.Start().Sub(e.at) > shortGap
}

// judge takes in what the replicated state says, however late that comes to say it.
func (r *row) judge(event *Event, episodes []grid.Episode, role Role) {
	var inCut, undated bool
	for _, p := range episodes {
		switch {
		case p.From >= event.End:
		case p.Kind == grid.PlanForgotten:
			r.raised = r.raised || p.Until > event.Start
		case !p.Frees():
		case p.By >= event.Start && p.Kind == grid.Released && p.Presumed:
			undated = true // it may be from before the cut, so it does not show that the device gave
		case p.By >= event.Start:
			inCut = true
		case p.Until > event.Start:
			r.freed = true
		}
	}
	r.presumed, r.leftOut = r.presumed && !role.Armed, r.leftOut || role.LeftOut && event.Start < event.End
	r.served = r.served || role.Armed && event.Start < event.End
	r.gave = r.gave || r.served && !r.excused && (r.awaited || inCut)
	r.overrode = inCut || undated || r.freed && role.Overrode || !r.freed && r.overrode
}

// overriddenUnnoted reports whether a device says that it is overridden, and nothing yet says since when.
func (e *entry) overriddenUnnoted(sample *forecast.Sample) bool {
	const lateness = 2 // minutes by which a device may outlast its override
	explains := func(p grid.Episode) bool { return p.Kind == grid.Overridden && p.Until+lateness > sample.At.Minute() }
	return sample.Mode == protocol.ModeOverride && !slices.ContainsFunc(e.episodes, explains)
}

// during reports whether an episode of some kind holds minute m.
func (e *entry) during(kind grid.EpisodeKind, m protocol.Minute) bool {
	for _, p := range e.episodes {
		if p.Kind == kind && p.From <= m && m < p.Until {
			return true
		}
	}
	return false
}
