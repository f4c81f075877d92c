package settle

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/holdout"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// A holdout corrects the model's baseline, and nothing else. So what the model makes of overlapping events, gaps and moves stands.

// compared is what an account books for its comparison with a holdout, in watt-minutes.
type compared struct {
	// before and after are the baselines that the model has given to all its devices, in the minutes outside the cut that are the event's.
	before float64 `wire:"1"`
	after  float64 `wire:"2"`
	// drew has the draw of each home in the holdout, by its place.
	drew []periods `wire:"3"`
	// appliances has the baseline of tanks and cars, in each quarter hour of the cut.
	appliances []float64 `wire:"4"`
}

// waits reports whether a kind of device is a tank or a car. One takes back just what was withheld, so its own figures give its baseline.
// When it draws is luck, which would swamp what the holdout shows of heating. So it is no part of the comparison.
func waits(kind grid.Kind) bool { return !kind.Warms() && !kind.Supplies() }

// periods is indexed as holdout.Home.Periods is.
//
//wire:message
type periods []float32

func (c compared) clone() compared {
	c.drew, c.appliances = slices.Clone(c.drew), slices.Clone(c.appliances)
	for i := range c.drew {
		c.drew[i] = slices.Clone(c.drew[i])
	}
	return c
}

func (c *compared) add(place, period int, wattMinutes float32) {
	if place > len(c.drew) {
		c.drew = append(c.drew, make([]periods, place-len(c.drew))...)
	}
	drew := &c.drew[place-1]
	if period >= len(*drew) {
		*drew = append(*drew, make(periods, period+1-len(*drew))...)
	}
	(*drew)[period] += wattMinutes
}

// around returns the target whose preheating or recovery a minute is of, or nil if a cut has it.
// Between two cuts it is the later one's from the time at which any home may be warmed for that.
func (p *poster) around(m protocol.Minute) *target {
	last, next := p.lastAndNext(m)
	switch {
	case slices.ContainsFunc(p.targets, func(t target) bool { return t.event.cuts(m) }):
		return nil
	case next != nil && (last == nil || m >= next.event.Start-commitment.Preheat):
		return next
	}
	return last
}

// lastAndNext returns the latest event that is in its recovery in a minute, and the first whose plans may be acting before its cut.
func (p *poster) lastAndNext(m protocol.Minute) (last, next *target) {
	for i := range p.targets {
		switch t := &p.targets[i]; {
		case t.event.End <= t.event.Start:
		case m >= t.event.End && m < t.event.until() && (last == nil || t.event.End >= last.event.End):
			last = t
		case m < t.event.Start && t.event.ActsFrom != 0 && m >= t.event.ActsFrom && (next == nil || t.event.Start < next.event.Start):
			next = t
		}
	}
	return last, next
}

// postPreheat gives the next cut what a device draws above its baseline once its plan has begun, but for the share that other events
// have taken. That has both its warming, and what it saves by coasting or waiting before the start. It reports whether there is such a cut.
func (p *poster) postPreheat(m protocol.Minute, wattMinutes, taken float32) bool {
	if !p.entry.warming.Has(m) && (p.entry.plannedFrom == 0 || m < p.entry.plannedFrom) {
		return false
	}
	_, next := p.lastAndNext(m)
	if next != nil && next.account != nil && m >= next.from {
		next.transformer.preheat += float64(wattMinutes * max(1-taken, 0))
	}
	return next != nil
}

// notePlanned keeps when the first of the events' plans began that it has held without a break.
func (e *entry) notePlanned(plan *protocol.Plan, now protocol.Minute) {
	switch {
	case plan == nil || len(plan.Events) == 0 || plan.End() <= now:
		e.plannedFrom = 0
	case e.plannedFrom == 0 || e.plannedFrom > now:
		e.plannedFrom = max(plan.Start(), now-1)
	}
}

// postCompared books a device's draw if it is in a holdout, and the baseline that the model has gone by.
func (p *poster) postCompared(m protocol.Minute, baseline, actual float32) {
	around := p.around(m)
	for i := range p.targets {
		t, period := &p.targets[i], holdout.FirstQuarter+int((m-p.targets[i].event.Start)/Quarter)
		switch {
		case t.account == nil || t.account.sample == nil || m < t.from:
			continue
		case t.event.cuts(m) && p.waits:
			c, q := &t.account.compared, period-holdout.FirstQuarter
			c.appliances = append(c.appliances, make([]float64, max(q+1-len(c.appliances), 0))...)
			c.appliances[q] += float64(baseline)
			continue
		case t.event.cuts(m):
		case p.waits || t != around || t.account.sample.until != 0 && m >= t.account.sample.until:
			continue
		case m < t.event.Start:
			period, t.account.compared.before = holdout.Before, t.account.compared.before+float64(baseline)
		default:
			period, t.account.compared.after = holdout.After, t.account.compared.after+float64(baseline)
		}
		if t.place > 0 {
			t.account.compared.add(t.place, period, actual)
		}
	}
}

// Sampled returns the homes that an event's holdout speaks for in this shard, section by section.
func (b *Book) Sampled(id protocol.EventID, held forecast.Held) (homes []holdout.Home) {
	for _, s := range b.sheets {
		if a := s.account(id); a != nil && a.sample != nil && !a.Void {
			homes = append(homes, s.sampledHomes(b.draft(s, a, held, true), b.asOf(s))...)
		}
	}
	return homes
}

// Seeds returns those of the draws that gave an event's holdout in this shard.
func (b *Book) Seeds(id protocol.EventID) (seeds []uint64) {
	for _, s := range b.sheets {
		if a := s.account(id); a != nil && a.sample != nil && !slices.Contains(seeds, a.sample.seed) {
			seeds = append(seeds, a.sample.seed)
		}
	}
	return seeds
}

// cutSoFar returns the minutes of an account's cut that have passed.
func (a *account) cutSoFar(asOf protocol.Instant) float64 {
	return inMinutes(max(min(asOf, a.End.Start()).Sub(a.Start.Start()), 0))
}

// quarterLengths returns the minutes of each quarter hour of the cut that has begun.
func (a *account) quarterLengths(asOf protocol.Instant) (lengths []float64) {
	for left := a.cutSoFar(asOf); left > 0; left -= float64(Quarter) {
		lengths = append(lengths, min(left, float64(Quarter)))
	}
	return lengths
}

// sampledHomes returns those that have stayed for the cut so far, with the holdout's first. It returns none if none of those is left, or if all have only tanks and cars.
func (s *sheet) sampledHomes(d *draft, asOf protocol.Instant) []holdout.Home {
	a := d.account
	lengths, perKW := a.quarterLengths(asOf), 1000*a.cutSoFar(asOf)
	var left, rest []holdout.Home
	var heats bool
	for i := 0; len(lengths) > 0 && i < len(a.sample.homes); i++ {
		h := &a.sample.homes[i]
		stays := s.staysOf(h.home)
		if h.dropped || len(stays) == 0 || !a.byStrata && slices.ContainsFunc(stays, a.interrupts) {
			continue
		}
		home := holdout.Home{Home: h.home, Stratum: a.sample.strata[h.stratum], Unit: h.home, Quarters: make([]float64, len(lengths))}
		home.Covariates = holdout.Covariates{Mean: float64(h.mean) / 1000, Power: float64(h.power) / 1000, Cold: float64(h.cold) / 100, Later: float64(h.later) / 1000}
		for q, minutes := range lengths {
			watts := float64(a.sample.cycleAt(h, a.Start+protocol.Minute(q)*Quarter))
			home.Quarters[q], home.Cycle = watts/1000, home.Cycle+watts*minutes/perKW
		}
		for _, e := range stays {
			if r := d.row(e, a.ID); r != nil && waits(e.kind) {
				home.Appliances += float64(r.actual) / perKW
			} else if r != nil {
				baseline := r.baseline
				if r.idle() && a.stores() { // the report has left that out already
					baseline = r.actual
				}
				home.Drew, home.Modelled, heats = home.Drew+float64(r.actual)/perKW, home.Modelled+float64(baseline)/perKW, true
			}
		}
		if a.readMeter(&home, stays); a.sample.whole {
			home.Unit = stays[0].transformer
		}
		if h.place == 0 || h.used {
			rest = append(rest, home)
			continue
		}
		home.Periods = a.periodsOf(h.place, home.Drew, lengths)
		left = append(left, home)
	}
	if len(left) == 0 || !heats && a.stores() {
		return nil
	}
	slices.SortStableFunc(left, func(a, b holdout.Home) int { return cmp.Compare(a.Unit, b.Unit) })
	for i := range left {
		left[i].Weight = float64(len(left)+len(rest)) / float64(len(left))
	}
	return append(left, rest...)
}

// closeSample writes down which homes the holdout does not speak for, since an archive has too little of their stays to tell.
func (s *sheet) closeSample(a *account) {
	for i := 0; a.sample != nil && i < len(a.sample.homes); i++ {
		h := &a.sample.homes[i]
		stays := s.staysOf(h.home)
		h.dropped = h.dropped || !slices.ContainsFunc(stays, a.measures) || slices.ContainsFunc(stays, a.interrupts)
	}
}

// interrupts reports whether a stay begins or ends in the cut, or shows that its home had gone by then. No draw has a say in that.
func (a *account) interrupts(e *entry) bool {
	inCut := func(at protocol.Instant) bool { return at > a.Start.Start() && at < a.End.Start() }
	gone := e.left != 0 && e.left < a.End.Start() && e.left.Minute() >= a.sample.frozenAt
	return gone || inCut(e.since) || e.retired != 0 && e.retired < a.End.Start() && e.retired.Minute() >= a.sample.frozenAt
}

// periodsOf returns a holdout's draw by period. Whatever has changed its mean in the cut since that was booked is spread over the cut.
func (a *account) periodsOf(place int, kW float64, lengths []float64) []float64 {
	all := make([]float64, holdout.FirstQuarter+len(lengths))
	for i := 0; place <= len(a.compared.drew) && i < min(len(all), len(a.compared.drew[place-1])); i++ {
		all[i] = float64(a.compared.drew[place-1][i])
	}
	all[holdout.Before], all[holdout.After] = all[holdout.Before]/perKWh, all[holdout.After]/perKWh
	var booked, minutes float64
	for q, length := range lengths {
		booked, minutes = booked+all[holdout.FirstQuarter+q]/1000, minutes+length
	}
	for q, length := range lengths {
		all[holdout.FirstQuarter+q] = all[holdout.FirstQuarter+q]/1000/length + kW - booked/minutes
	}
	return all
}

// readMeter has a home count by its house meter, if that was read for the whole cut and for some time before any plan acted.
// It waits until the figures are final, since only then has every device said what it drew in each quarter hour.
func (a *account) readMeter(home *holdout.Home, stays []*entry) {
	const hoursBefore = 2
	meter := a.meterOf(home.Home)
	if meter == nil || !a.final {
		return
	}
	if !a.byStrata { // those were read by the hours of UTC
		meter = &houseMeter{channels: meter.channels, longest: meter.longest}
	}
	if meter.longest > Quarter && (meter.uneven || meter.began(a.Start) != a.Start || meter.began(a.End) != a.End) {
		return
	}
	var before, read, unseen float64
	last := meter.began(a.sample.frozenAt)
	for m := last - 60*hoursBefore; m < last; m += Quarter {
		if wh, has := meter.at(m); has {
			before, read = before+float64(wh), read+float64(Quarter)
		}
	}
	for m := quarterOf(a.Start); m < a.End; m += Quarter {
		wh, has := meter.at(m)
		if !has {
			return
		}
		for _, e := range stays {
			own, _ := e.findTrace(a.ID).at(m)
			wh -= own
		}
		unseen += float64(wh) * float64(min(m+Quarter, a.End)-max(m, a.Start)) / float64(Quarter)
	}
	home.Metered, home.MeterBefore, home.Unseen = true, 60*before/1000/max(read, 1), 60*unseen/1000/float64(a.End-a.Start)
}

// sums returns what a section's draft adds to the comparison, or nil if its cut has not begun.
func (s *sheet) sums(d *draft, asOf protocol.Instant) *holdout.Sums {
	a := d.account
	var quarters []holdout.Quarter
	var compared []float64 // the baseline of all but tanks and cars
	var baseline, minutes, held float64
	for q, length := range a.quarterLengths(asOf) {
		var sum totals
		for m := q * int(Quarter); m < min((q+1)*int(Quarter), int(a.End-a.Start), len(a.minutes)); m++ {
			sum.add(a.minutes[m])
		}
		p := sum.point(a.Start, length, a.doubt)
		quarters = append(quarters, holdout.Quarter{
			Minutes: length, Baseline: p.BaselineKW, Reduction: p.ReductionKW, OtherEvents: p.OtherEventsKW, Common: p.CommonErrorKW / bandWidth, OwnVariance: ownVariance(p),
		})
		if compared = append(compared, p.BaselineKW); q < len(a.compared.appliances) {
			compared[q] -= a.compared.appliances[q] / 1000 / length
		}
		baseline, minutes, held = baseline+compared[q]*length, minutes+length, held+max(sum.held, -sum.held)
	}
	if len(quarters) == 0 {
		return nil
	}
	sums := new(holdout.Sums)
	var homes []holdout.Home
	if a.sample != nil {
		homes = s.sampledHomes(d, asOf)
	}
	if len(homes) > 0 {
		// Only the cut is kept home by home. Those that the holdout speaks for are taken to have the same share of every period.
		var spoken float64
		for i := range homes {
			spoken += homes[i].Modelled
		}
		share := 1.0
		if baseline > 0 {
			share = spoken * minutes / baseline
		}
		modelled := []float64{holdout.Before: share * a.compared.before / perKWh, holdout.After: share * a.compared.after / perKWh}
		for _, kW := range compared {
			modelled = append(modelled, share*kW)
		}
		sums = holdout.Sum(homes, modelled)
	}
	sums.Quarters, sums.Held, sums.Void = quarters, held/perKWh, a.Void
	return sums
}

// Compared is a whole event's Reduction, with what this shard adds to the comparison with its holdout. That may be nil.
func (b *Book) Compared(id protocol.EventID, held forecast.Held) (report schema.Reduction, sums *holdout.Sums, found bool) {
	var parts []schema.Reduction
	for _, s := range b.sheets {
		if a := s.account(id); a != nil {
			d := b.draft(s, a, held, a.sample != nil)
			parts = append(parts, d.account.report(b.asOf(s), s.homes(a), b.feeders(a), schema.ReductionQuery{}))
			if a.Compares {
				sums = sums.Plus(s.sums(d, b.asOf(s)))
			}
		}
	}
	return Merge(parts...), sums, len(parts) > 0
}
