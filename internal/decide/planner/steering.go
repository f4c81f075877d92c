package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// Plans keep a margin, since any may be the last, and their turns are a quarter of an hour long. While links are up, neither need show.
// Steering works out what the next minutes will give, corrects that by what was measured, and trims single plans to close the gap.
// A trim changes about ten minutes, so what lies beyond them keeps its margin. See journal/steering-a-cut.md.

const (
	// trimMinutes is how many minutes steering looks at, from the first that a new plan can change.
	trimMinutes = 10
	// course is those, and the ones before.
	course = lead + trimMinutes
	// steeredMinutes is how many of them a routine round leaves alone. Its waves would undo trims, and lose the turns that lack room at first.
	steeredMinutes = 6
	// longestRest is the most minutes for which steering goes by one look at the plans.
	longestRest = 4
	// learning is the share of each minute's surprise that is taken to last.
	learning = 0.8
)

// Feedback is what is known of how a section's cut is going.
type Feedback struct {
	// Measured is its reported reduction in the minute before this one, for all its events. Known means that there is one.
	Measured protocol.Watts
	Known    bool
	// Lean is the share by which it should give more than its own part, or less, for the sake of the whole event.
	Lean float32
	// Doubt is as commitment.Doubt takes it.
	Doubt float32
}

// minutes has a figure in kW for each minute from the present one.
type minutes [course]float32

// steering is what a Planner remembers between trims.
type steering struct {
	// aims is what the last whole round aimed at in its next cut. Anyway is what protection withholds besides, which no report counts.
	aims, anyway protocol.Schedule
	// heard is the minute of the last feedback.
	heard    protocol.Minute
	feedback Feedback
	// foreseen has, for the minutes from foreseenFrom, what each was expected to give when it could last be changed.
	foreseen     []float32
	foreseenFrom protocol.Minute
	// surprise is the kW by which minutes have lately been measured to give more than that. Unlearned means that the last was not foreseen.
	surprise  float32
	unlearned bool
	// trimmed is the minute of the last trim. No other is needed before restsUntil, while what the plans should give stays within slack of wanted.
	trimmed, restsUntil protocol.Minute
	wanted, slack, high float32
	// stuck is the kW that the last trim left short.
	stuck float32
}

// Stuck returns by how much the cut was last expected to stay short, once its plans had been trimmed.
func (p *Planner) Stuck() protocol.Watts { return measure.Watts(p.steering.stuck) }

// noteAims keeps what a whole round aims at.
func (st *steering) noteAims(r *round) {
	st.aims, st.anyway, st.restsUntil, st.trimmed = st.aims[:0], st.anyway[:0], 0, 0
	if c := r.Steps[1].Cut; c != nil && c.Last > 0 {
		for k := c.First; k <= c.Last; k++ {
			step := &r.Steps[k]
			st.aims = st.aims.Then(step.From, measure.Watts(max(0, r.Feeder.Baseline[k]-r.Ceiling[k]-step.Anyway)))
			st.anyway = st.anyway.Then(step.From, measure.Watts(step.Anyway))
		}
		st.aims = st.aims.Then(c.End, protocol.Free)
	}
}

func (st *steering) anywayAt(m protocol.Minute) float32 { return measure.KW(max(0, st.anyway.At(m))) }

// steers reports whether the cut was being steered in the last minute.
func (st *steering) steers(now protocol.Minute) bool { return st.heard >= now-1 }

// trimDue takes each minute's feedback, and reports whether plans are to be trimmed now.
func (p *Planner) trimDue(problem *Problem) bool {
	st, now := &p.steering, problem.Now.Minute()
	steered := func(o Order) bool {
		return !o.Shed && o.cut().Has(now+constraint.Lead) && (o.Pool >= commitment.FewestSteered || o.Followed)
	}
	if problem.Feedback == nil || p.outlook == nil || st.aims.At(now+constraint.Lead) <= 0 || !slices.ContainsFunc(p.orders, steered) {
		return false
	}
	if st.heard != now {
		st.hear(now, problem.Feedback())
	}
	moved := st.shift() - st.wanted
	return st.trimmed != now && !problem.protecting.Whole && (now >= st.restsUntil || max(moved, -moved) > st.slack)
}

// shift returns the kW by which the report and the lean move what plans should give.
func (st *steering) shift() float32 { return st.feedback.Lean*st.high - st.surprise }

func (st *steering) hear(now protocol.Minute, f Feedback) {
	if !st.steers(now) {
		st.surprise = 0
	}
	i := int(now - 1 - st.foreseenFrom)
	foreseen := 0 <= i && i < len(st.foreseen)
	if st.heard, st.feedback, st.unlearned = now, f, f.Known && !foreseen; f.Known && foreseen {
		st.learn(st.foreseen[i])
	}
}

func (st *steering) learn(expected float32) {
	st.surprise += learning * (measure.KW(st.feedback.Measured) - expected - st.surprise)
}

// foresee notes what the minutes from the first that could be changed should now give.
func (st *steering) foresee(origin protocol.Minute, kW []float32) {
	if kept := int(origin - st.foreseenFrom); 0 <= kept && kept <= len(st.foreseen) {
		st.foreseen = append(st.foreseen[:kept], kW...)
	} else {
		st.foreseen, st.foreseenFrom = append(st.foreseen[:0], kW...), origin
	}
}

// corridor returns the least and the most that a section should give in a minute of its cut. Both are zero outside it.
// The most is what was asked, or the depth that its homes can keep up. So an early surplus is kept for the cut's end.
func (r *round) corridor(m protocol.Minute, st *steering) (low, high float32) {
	var promised float32
	blind := !st.feedback.Known
	for i := range r.orders {
		if o := &r.orders[i]; !o.Shed && o.cut().Has(m) {
			homes := r.homesIn(o)
			least, most := commitment.Corridor(commitment.Watts(o.PromisedAt(m)), commitment.Watts(o.askedAt(m)-o.MakeUp), homes, commitment.Doubt(st.feedback.Doubt, max(o.Pool, homes)), o.Followed)
			low, high, promised = low+float32(least.KW()), high+float32(most.KW()), promised+measure.KW(o.PromisedAt(m))
			blind = blind && !o.Followed
		}
	}
	if aim := st.aims.At(m); aim != protocol.Free {
		deepest := max(promised, measure.KW(aim))
		// Until there is a report, trims go by the model alone, and the margin for its error must stay.
		if low, high = min(low, deepest), min(high, deepest); blind && high > 0 {
			high = deepest
		}
	}
	return low, high
}

// keepWarm gives a new plan the boost that a trim has drawn out into the cut. It would otherwise end at once, in minutes that no trim can mend.
func (r *round) keepWarm(plan *protocol.Plan, m *member) {
	if old := m.plan; old != nil && !m.stale && plan.Boost == 0 && r.Steps[1].Cutting && max(r.Steps[1].Cut.Start, r.now.Minute()) < old.BoostUntil && old.BoostUntil < r.Steps[1].Cut.End {
		plan.Boost, plan.BoostUntil = old.Boost, old.BoostUntil
	}
}

// askedAt returns what is asked in a minute of the cut.
func (o *Order) askedAt(m protocol.Minute) protocol.Watts {
	if shaped := o.Shape.At(m); shaped != protocol.Free {
		return min(shaped, o.Ask)
	}
	return o.Ask
}

func (r *round) homesIn(o *Order) (homes int) {
	for i := range r.sites {
		if o.covers(r.sites[i].position) {
			homes += r.sites[i].Homes
		}
	}
	return homes
}

// spare has leftover wishes leave trimmed plans as they are until a minute. A trim's answer brings on a wave, which would undo it.
func (n *notes) spare(trims []ledger.Grant, until protocol.Minute) {
	for i := range n.left {
		if w := &n.left[i]; !w.Urgent && slices.ContainsFunc(trims, func(g ledger.Grant) bool { return g.Account == w.Account }) {
			w.From = max(w.From, until)
		}
	}
}

// trim steers the cut under way. It leaves alone the transformers for which there are proposals already.
func (p *Planner) trim(proposals []Proposal, problem Problem) []Proposal {
	st, now := &p.steering, problem.Now.Minute()
	r := newRound(problem.with(p.orders), problem.Section.Outlook())
	defer r.close()
	r.Local, r.Guide, r.Rise = true, p.guide, p.guide.Rise
	for position := range r.section.Len() {
		r.add(position)
	}
	t := newTrimmer(r, proposals)
	for i := range t.given {
		t.given[i] -= st.anywayAt(now + protocol.Minute(i))
	}
	if st.unlearned {
		st.learn(t.given[0])
	}
	for i := range t.given {
		m := now + protocol.Minute(i)
		low, high := r.corridor(m, st)
		low, high = low*(1+st.feedback.Lean), high*(1+st.feedback.Lean)
		// A limit on the section may have it draw less than the cut alone would.
		if limit := problem.limitOn(-1, m); limit != protocol.Free && high > 0 {
			high = max(high, t.baseline-measure.KW(limit)-st.anywayAt(m))
		}
		t.low[i], t.high[i], t.cutting[i] = low-st.surprise, high-st.surprise, high > 0 && i >= lead
	}
	t.close()
	trims := t.proposals()
	for _, trim := range trims {
		p.notes[trim.Transformer].spare(trim.Booking.Grants, r.Origin()+steeredMinutes)
	}
	st.foresee(r.Origin(), t.given[lead:])
	st.trimmed, st.restsUntil, st.unlearned = now, now+t.rest(len(trims) > 0), false
	st.slack, st.high = t.slack(), t.high[lead]+st.surprise
	st.wanted, st.stuck = st.shift(), max(0, -t.excess(lead, 0)-t.slack())
	return append(proposals, trims...)
}
