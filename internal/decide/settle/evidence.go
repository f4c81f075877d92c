package settle

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// A device is measured, or it is not. All are booked by their figures as those come, but one whose figures turn out to be frozen,
// late or not borne out is not paid by them. It is given the mean of its class, which its house meter then corrects if it can.
// That is worked out afresh for every question, so a finding may come at any time, and is written into the rows when they become final.

// basis is what a row has been weighed by.
type basis uint8

const (
	byDevice basis = iota
	byEstimate
	byClass
	byHouseMeter
	byTransformerMeter
)

// restsOn returns nothing for a row that became final before rows said so.
func (r *row) restsOn(a *account) schema.RestsOn {
	switch {
	case a.final && !a.evidenced:
		return ""
	case r.basis == byDevice && r.estimated:
		return schema.RestsOnEstimate
	}
	return [...]schema.RestsOn{schema.RestsOnDevice, schema.RestsOnEstimate, schema.RestsOnClassMean, schema.RestsOnHouseMeter, schema.RestsOnTransformerMeter}[r.basis]
}

// freeze is the minutes of a cut for which a device's figures stood still, and what its total has since shown of them, in watt-minutes.
type freeze struct {
	minutes float32 `wire:"1"`
	// least is what it cannot have drawn outside the cut, and even the cut's share if it drew evenly.
	least float32          `wire:"2"`
	even  float32          `wire:"3"`
	until protocol.Instant `wire:"4"`
}

// watchFigures notes what a device's figures of a cut are worth. That may take until its recovery to show.
func (r *row) watchFigures(a *account, sample *forecast.Sample, plan *protocol.Plan, now protocol.Minute) {
	if a.cuts(now - 1) {
		r.watched++
		if plan != nil && plan.Caps.At(now-1) != protocol.Free && plan.Caps.At(now-1) < sample.Rated {
			r.capped++
		}
	}
	// What a hold withholds is worked out from a model of the house, since its thermostat knows no watts. No owner need have watched it.
	r.estimated = r.estimated || r.served && sample.Abilities.Has(protocol.Timed) || plan != nil && plan.Hold.At(now-1) != 0 && a.cuts(now-1)
	if t := sample.Thaw; t != nil && t.Until > r.frozen.until {
		if inCut := float32(inMinutes(min(t.Until, a.End.Start()).Sub(max(t.From, a.Start.Start())))); inCut > 0 {
			whole, drawn, f := float32(inMinutes(t.Until.Sub(t.From))), 60*sample.Scale*float32(t.Drawn), r.frozen
			least := max(drawn-(whole-inCut)*sample.Scale*sample.Running, 0)
			r.frozen = freeze{f.minutes + inCut, f.least + least, f.even + drawn*inCut/whole, t.Until}
			// It was judged by what it repeated.
			r.defied, r.distrusted, r.unproven = false, false, false
		}
	}
	if a.cuts(now-1) && sample.Kind.Traits().Warms && sample.Scale > 0 {
		was := cmp.Or(r.scale, sample.Scale)
		r.scale = was + (sample.Scale-was)/float32(now-a.Start)
	}
	if now > a.until() || r.figures == forecast.Undrawn {
		return
	}
	r.mayBurnGas = sample.MayBurnGas || r.mayBurnGas && a.gas
	if r.figures = sample.Figures; sample.BorneOutAt > a.End {
		r.figures = min(r.figures, sample.StandIn)
	}
}

func (r *row) unmeasured() bool { return r.figures != forecast.Measured || r.frozen.minutes > 0 }

// lacksFigures reports whether a row would be better for a house meter.
func (r *row) lacksFigures() bool { return r.unmeasured() || r.estimated }

// free returns the share of the cut for which no plan capped the device.
func (r *row) free() float32 { return 1 - float32(r.capped)/float32(max(r.watched, 1)) }

func (r *row) void() bool { return r.defied || r.distrusted || r.unproven }

// class is devices that are alike in kind, and in what the event did to them.
type class struct {
	kind grid.Kind
	// shared says that another event had a part in their figures.
	gave, chose, shared, leftOut bool
}

func classOf(e *entry, r *row) class {
	return class{e.kind, r.gave && !r.freed, r.overrode || r.raised, r.elsewhere != 0, r.leftOut}
}

// fewestInClass is how many measured devices it takes to stand for another.
const fewestInClass = 5

// classSum adds up the measured devices of a class.
type classSum struct {
	devices                                     int
	rated, baseline, actual, elsewhere, rebound float32
	// free is their ratings, each times the share of the cut for which no plan capped it.
	free float32
	// drew has the watt-hours of each quarter hour of the weighing, and the ratings of those that have one.
	drew, drewRated []float32
}

// weighing is one account's rows, as the evidence has them.
type weighing struct {
	*draft
	sheet *sheet
	// until is how far its figures go, and from the first quarter hour that can bear on them.
	until   protocol.Instant
	from    protocol.Minute
	classes map[class]*classSum
}

// weigh replaces the figures that will not do, in a draft's rows, traces and totals.
func (s *sheet) weigh(d *draft, until protocol.Instant) {
	a := d.account
	w := weighing{draft: d, sheet: s, until: until, from: quarterOf(a.Start - beside)}
	if a.End <= a.Start || until <= a.Start.Start() {
		return
	}
	if a.mistimed() {
		s.holdAsPromised(d, until)
		return
	}
	w.holdUnsized()
	gas := w.findGas()
	metered := w.meteredHomes()
	for _, e := range s.entries {
		if r := d.row(e, a.ID); r != nil && r.unmeasured() && r.held == 0 && !r.presumed {
			w.replace(e, *r)
		}
	}
	w.excuse()
	w.correctByMeters(metered)
	for _, e := range s.entries {
		if r, changed := d.rows[e]; changed && r.frozen.minutes > 0 && r.basis != byDevice && r.basis != byTransformerMeter {
			w.bound(e, *r)
		}
	}
	w.doubtFuel(metered, gas)
}

// excuse gives heaters back what was taken off their watts for the switches of others. A feeder's watts are
// calibrated together, so those that its meters never saw have been laid to all.
func (w *weighing) excuse() {
	const least = 1.02
	id := w.account.ID
	var rated, unseen float32
	for _, e := range w.sheet.entries {
		if r := e.findRow(id); r != nil && r.scale > 0 {
			if rated += float32(e.rated); w.row(e, id).figures != forecast.Measured {
				unseen += float32(e.rated)
			}
		}
	}
	if rated < least*(rated-unseen) || unseen == rated {
		return
	}
	for _, e := range w.sheet.entries {
		r := w.row(e, id)
		if r == nil || r.scale == 0 || r.scale*least > 1 || r.held != 0 || r.presumed {
			continue
		}
		by, scaled, t := min(rated/(rated-unseen), 1/r.scale), *r, w.traceOf(e)
		scaled.baseline, scaled.actual, scaled.elsewhere, scaled.rebound = by*r.baseline, by*r.actual, by*r.elsewhere, by*r.rebound
		for i, wh := range t.drew {
			t.drew[i] = whole16(by * float32(wh))
		}
		w.put(e, scaled, t)
	}
}

// bound keeps a device that was frozen from being paid for energy that its own total shows.
func (w *weighing) bound(e *entry, r row) {
	a, f, t := w.account, r.frozen, w.traceOf(e)
	stood := r.actual * min(f.minutes/float32(inMinutes(min(w.until, a.End.Start()).Sub(a.Start.Start()))), 1)
	switch {
	case r.basis == byHouseMeter:
		w.shift(&r, t, max(f.least-stood, 0))
	case f.least > stood || r.basis == byEstimate: // it did not do as its class did
		w.shift(&r, t, max(f.least, f.even)-stood)
		r.basis = byEstimate
	}
	w.put(e, r, t)
}

// measured reports whether a device can speak for others.
func (w *weighing) measured(e *entry, r *row) bool {
	a := w.account
	through := min(w.until, a.End.Start()).Add(-2 * forecast.SilentAfter)
	return r != nil && !r.lacksFigures() && !r.void() && r.held == 0 && !r.presumed && r.echoes < 2 && !r.shared && w.stayed(e) && e.at >= through
}

// stayed reports whether a stay has the whole cut.
func (w *weighing) stayed(e *entry) bool {
	a := w.account
	return e.from <= a.Start.Start() && (e.left == 0 || e.left >= a.End.Start()) && e.retired == 0 && len(e.out) == 0
}

// sumOf returns a class's sum, or nil if it is too small. It goes by what has been booked, so that every question gets the same.
func (w *weighing) sumOf(c class) *classSum {
	if w.classes == nil {
		w.classes = map[class]*classSum{}
		quarters := int((w.account.End+beside-w.from)/Quarter) + 1
		for _, e := range w.sheet.entries {
			r := e.findRow(w.account.ID)
			if !w.measured(e, r) || w.row(e, r.event).unmeasured() {
				continue
			}
			c := classOf(e, r)
			if w.classes[c] == nil {
				w.classes[c] = &classSum{drew: make([]float32, quarters), drewRated: make([]float32, quarters)}
			}
			w.classes[c].add(e, r, w.from)
		}
	}
	if sum := w.classes[c]; sum != nil && sum.devices >= fewestInClass && sum.rated > 0 {
		return sum
	}
	return nil
}

func (c *classSum) add(e *entry, r *row, from protocol.Minute) {
	rated, t := float32(e.rated), e.findTrace(r.event)
	c.devices, c.rated, c.free = c.devices+1, c.rated+rated, c.free+rated*r.free()
	c.baseline, c.actual, c.elsewhere, c.rebound = c.baseline+r.baseline, c.actual+r.actual, c.elsewhere+r.elsewhere, c.rebound+r.rebound
	for i := range c.drew {
		if wh, has := t.at(from + Quarter*protocol.Minute(i)); has {
			c.drew[i], c.drewRated[i] = c.drew[i]+wh, c.drewRated[i]+rated
		}
	}
}

// replace gives an unmeasured device its class's mean for each watt of its rating.
func (w *weighing) replace(e *entry, r row) {
	a, t := w.account, w.traceOf(e)
	cutUntil := min(w.until, a.End.Start())
	cut := float32(inMinutes(cutUntil.Sub(a.Start.Start())))
	stayed := float32(inMinutes(max(min(cutUntil, cmp.Or(e.left, cutUntil)).Sub(max(e.from, a.Start.Start())), 0))) / cut
	sum := w.sumOf(classOf(e, &r))
	switch {
	case r.figures == forecast.Undrawn:
		r.baseline, r.actual, r.elsewhere, r.rebound, r.basis = 0, 0, 0, 0, byTransformerMeter
		r.defied = true
		clear(t.drew)
	case r.void(): // what shows that it ignored its plan, or had stopped, is no reason to pay it as others are
		r.basis = byEstimate
	case sum != nil && stayed > 0:
		size := float32(e.rated) / sum.rated
		r.baseline, r.actual, r.elsewhere = stayed*size*sum.baseline, stayed*size*sum.actual, stayed*size*sum.elsewhere
		if r.basis = byClass; e.left == 0 && e.since == 0 {
			r.rebound = size * sum.rebound
		}
		for i, wh := range sum.drew {
			m := w.from + Quarter*protocol.Minute(i)
			if _, has := t.at(m); has && sum.drewRated[i] > 0 {
				t.drew[(m-t.from)/Quarter] = whole16(wh * float32(e.rated) / sum.drewRated[i])
			}
		}
		// It draws as they did in each minute that its own plan left free.
		whileFree := cut
		if sum.free > 0 {
			whileFree = min(max(sum.actual/sum.free, 0), cut)
		}
		if !e.kind.Traits().Supplies {
			w.shift(&r, t, max(stayed*whileFree*float32(e.rated)*(r.free()-sum.free/sum.rated), -r.actual))
		}
	default:
		r.basis = byEstimate
	}
	w.put(e, r, t)
}

// traceOf returns a copy of a device's trace.
func (w *weighing) traceOf(e *entry) *trace {
	t := cmp.Or(w.traces[e], e.findTrace(w.account.ID), &trace{event: w.account.ID})
	return &trace{event: t.event, from: t.from, began: t.began, drew: slices.Clone(t.drew)}
}

// shift adds some watt-minutes to what a device drew, evenly over the cut. Other events keep their share of its reduction.
func (w *weighing) shift(r *row, t *trace, more float32) {
	if r.baseline != r.actual {
		r.elsewhere -= more * min(max(r.elsewhere/(r.baseline-r.actual), 0), 1)
	}
	r.actual += more
	a := w.account
	until := min(w.until.Minute()+1, a.End)
	for i := range t.drew {
		m := t.from + Quarter*protocol.Minute(i)
		if minutes := min(m+Quarter, until) - max(m, a.Start); minutes > 0 {
			t.drew[i] = whole16(float32(t.drew[i]) + more/60*float32(minutes)/float32(until-a.Start))
		}
	}
}

// put takes a device's new row and trace, and carries the change into the totals.
func (w *weighing) put(e *entry, r row, t *trace) {
	a, was, wasTrace := w.account, *w.row(e, r.event), cmp.Or(w.traces[e], e.findTrace(r.event))
	w.rows[e], w.traces[e] = &r, t
	change := totals{baseline: float64(r.baseline - was.baseline), actual: float64(r.actual - was.actual), elsewhere: float64(r.elsewhere - was.elsewhere)}
	for m := quarterOf(a.Start + Quarter - 1); m+Quarter <= min(a.End, w.until.Minute()); m += Quarter {
		before, _ := wasTrace.at(m)
		if after, has := t.at(m); has {
			a.amendDuring(e.transformer, totals{actual: 60 * float64(after-before)}, m, m+Quarter)
			change.actual -= 60 * float64(after-before)
		}
	}
	a.amend(e.transformer, change, w.until)
	a.amendDuring(e.transformer, totals{actual: float64(r.rebound - was.rebound)}, a.End, w.until.Minute())
}

// keep writes a draft's rows and traces into the book.
func (s *sheet) keep(d *draft) {
	for e, r := range d.rows {
		*e.row(r.event) = *r
	}
	for e, t := range d.traces {
		if kept := e.findTrace(t.event); kept != nil {
			*kept = *t
		}
	}
}
