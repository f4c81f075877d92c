package settle

import (
	"cmp"
	"math"
	"slices"
	"time"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	firmMinutes = 15
	// Watt-minutes in a kilowatt-hour.
	perKWh = 60_000
)

// Reduction reports this shard's part of an event, as of the last Tick. It
// reports false if the shard has none of what the query names.
func (b *Book) Reduction(id protocol.EventID, query schema.ReductionQuery, held forecast.Held) (schema.Reduction, bool) {
	return b.reduction(id, query, held, b.feeders)
}

// ReductionAt is Reduction for some transformers, in order of id, whatever their feeders.
func (b *Book) ReductionAt(id protocol.EventID, transformers []string, held forecast.Held) (schema.Reduction, bool) {
	const chosen = "\x00" // no feeder has this name
	return b.reduction(id, schema.ReductionQuery{Feeder: chosen}, held, func(*account) func(string) string {
		return func(transformer string) string {
			if _, has := slices.BinarySearch(transformers, transformer); has {
				return chosen
			}
			return ""
		}
	})
}

func (b *Book) reduction(id protocol.EventID, query schema.ReductionQuery, held forecast.Held, feeders func(*account) func(string) string) (schema.Reduction, bool) {
	var parts []schema.Reduction
	for _, s := range b.sheets {
		a := s.account(id)
		if a == nil {
			continue
		}
		feederOf := feeders(a)
		if query.Feeder != "" && query.Feeder != s.feeder && !slices.ContainsFunc(a.transformers, func(t *transformerTotals) bool { return feederOf(t.name) == query.Feeder }) {
			continue
		}
		homes := s.homes(a)
		if query.Transformer != "" && homes[query.Transformer] == 0 && a.byName[query.Transformer] == nil {
			continue
		}
		parts = append(parts, b.draft(s, a, held, false).account.report(b.asOf(s), homes, feederOf, query))
	}
	return Merge(parts...), len(parts) > 0
}

// feeders returns what gives the feeder of each of an account's transformers. As in its settlement, that is the present one until it is final.
func (b *Book) feeders(a *account) func(transformer string) string {
	return func(transformer string) string {
		if a.final {
			return cmp.Or(a.feederOf(transformer), a.Feeder)
		}
		return cmp.Or(b.roll.Feeder(transformer), a.Feeder)
	}
}

// homes counts the homes of each transformer in an account's scope. One that has moved counts where it was when the cut began.
func (s *sheet) homes(a *account) map[string]int {
	counts := make(map[string]int, len(a.transformers))
	vacant := map[string]bool{}
	var run struct {
		transformer string
		homes       int
	}
	flush := func() {
		if run.homes > 0 && a.covers(run.transformer) {
			counts[run.transformer] += run.homes
		}
	}
	for _, e := range s.entries {
		if e.transformer != run.transformer {
			flush()
			run.transformer, run.homes = e.transformer, 0
		}
		switch {
		case e.first && e.spans(a.Start):
			run.homes++
			if len(vacant) > 0 {
				vacant[e.home] = false
			}
		case e.first && e.left != 0 && e.left <= a.Start.Start() && !e.passedOn:
			vacant[e.home] = true
		case len(vacant) > 0 && vacant[e.home] && e.spans(a.Start): // it has replaced the first
			run.homes, vacant[e.home] = run.homes+1, false
		}
	}
	flush()
	return counts
}

func (a *account) report(asOf protocol.Instant, homes map[string]int, feederOf func(string) string, query schema.ReductionQuery) schema.Reduction {
	if a.Void {
		a = &account{Event: a.Event}
	}
	r := schema.Reduction{
		Event: a.ID, AsOf: asOf.Time(), Start: a.Start.Start().Time(), End: max(a.End, a.Start).Start().Time(),
	}
	elapsed := max(min(asOf, a.until().Start()).Sub(a.Start.Start()), 0)
	cutMinutes := inMinutes(max(min(elapsed, a.End.Start().Sub(a.Start.Start())), 1))
	series, step := a.minutes, protocol.Minute(1)
	var whole schema.ReductionPart
	var chosen []*transformerTotals
	for _, t := range a.transformers {
		if query.Transformer != "" && query.Transformer != t.name || query.Feeder != "" && query.Feeder != feederOf(t.name) {
			continue
		}
		part := schema.ReductionPart{Name: t.name, Homes: homes[t.name], MeanKW: (t.cut - t.held) / cutMinutes / 1000, HeldKW: t.held / cutMinutes / 1000, ReboundKWh: t.rebound / perKWh}
		part.BaselineKW, part.PreheatKWh = t.baseline(a.End-a.Start, inMinutes(elapsed))/cutMinutes/1000, t.preheat/perKWh
		whole, chosen = addParts(whole, part), append(chosen, t)
		r.CutKWh, r.HeldKWh = r.CutKWh+(t.cut-t.held)/perKWh, r.HeldKWh+t.held/perKWh
		if query.Feeder == "" {
			part.Name = feederOf(t.name)
		}
		if query.Feeder != "" || query.Transformer == "" {
			r.Parts = append(r.Parts, part)
		}
	}
	switch {
	case query.Transformer != "" && len(chosen) > 0:
		series, step = chosen[0].blocks, forecast.BlockMinutes
	case len(chosen) < len(a.transformers):
		series = spread(chosen, inMinutes(elapsed))
	case query == (schema.ReductionQuery{}) && len(chosen) == 0:
		r.Parts = []schema.ReductionPart{{Name: a.Feeder}}
	}
	r.Homes, r.MeanKW, r.HeldKW, r.ReboundKWh = whole.Homes, whole.MeanKW, whole.HeldKW, whole.ReboundKWh
	r.BaselineKW, r.PreheatKWh = whole.BaselineKW, whole.PreheatKWh
	r.Points = points(series, a.Start, step, elapsed, a.doubt)
	return r
}

// baseline returns the watt-minutes of a transformer's in a cut of some length, so many minutes after its start. A block that passes the end is shared evenly.
func (t *transformerTotals) baseline(length protocol.Minute, elapsed float64) (sum float64) {
	const block = float64(forecast.BlockMinutes)
	for i := 0; i < len(t.blocks) && float64(i)*block < min(float64(length), elapsed); i++ {
		from := float64(i) * block
		sum += t.blocks[i].baseline * min((float64(length)-from)/min(elapsed-from, block), 1)
	}
	return sum
}

// spread returns the totals of some of a section's transformers by minute. They are kept by the quarter hour, so each is shared out evenly.
func spread(transformers []*transformerTotals, elapsed float64) (minutes []totals) {
	const block = int(forecast.BlockMinutes)
	for _, t := range transformers {
		for m := 0; float64(m) < elapsed && m/block < len(t.blocks); m++ {
			sum, share := t.blocks[m/block], min(elapsed-float64(m), 1)/min(elapsed-float64(m/block*block), float64(block))
			grown(&minutes, m).add(totals{sum.baseline * share, sum.actual * share, sum.unconfirmed * share, sum.variance * share, sum.elsewhere * share, sum.held * share})
		}
	}
	return minutes
}

func inMinutes(d protocol.Millis) float64 { return float64(d) / float64(protocol.OneMinute) }

// points returns a point for each step that has begun. The last may cover only a part of its step.
func points(series []totals, start, step protocol.Minute, elapsed protocol.Millis, d doubt) []schema.ReductionPoint {
	length := protocol.Millis(step) * protocol.OneMinute
	all := make([]schema.ReductionPoint, (elapsed+length-1)/length)
	for i := range all {
		var sum totals
		if i < len(series) {
			sum = series[i]
		}
		all[i] = sum.point(start+protocol.Minute(i)*step, inMinutes(min(length, elapsed-protocol.Millis(i)*length)), d)
	}
	return all
}

func (t totals) point(at protocol.Minute, minutes float64, d doubt) schema.ReductionPoint {
	perKW := 1000 * minutes
	p := schema.ReductionPoint{
		At: at.Start().Time(), Minutes: int(math.Ceil(minutes)),
		BaselineKW: t.baseline / perKW, ActualKW: (t.actual + t.held) / perKW, HeldKW: t.held / perKW,
		ReductionKW: (t.reduction() - t.held) / perKW, OtherEventsKW: t.elsewhere / perKW, UnconfirmedKW: t.unconfirmed / perKW,
	}
	p.CommonErrorKW = d.of(p)
	p.ErrorKW = band(p, t.variance/perKW/1000)
	return p
}

// Merge adds up reports of one event and query from different shards. The
// result is as old as the oldest, and has no point that any of them lacks for that reason.
func Merge(reports ...schema.Reduction) schema.Reduction {
	if len(reports) == 0 {
		return schema.Reduction{}
	}
	sum := schema.Reduction{Event: reports[0].Event, AsOf: reports[0].AsOf, Start: reports[0].Start, End: reports[0].End}
	for _, r := range reports {
		if r.AsOf.Before(sum.AsOf) {
			sum.AsOf = r.AsOf
		}
		if r.End.After(sum.End) {
			sum.End = r.End
		}
		sum.Homes, sum.MissingShards = sum.Homes+r.Homes, sum.MissingShards+r.MissingShards
		sum.MeanKW += r.MeanKW
		sum.CutKWh += r.CutKWh
		sum.HeldKW, sum.HeldKWh = sum.HeldKW+r.HeldKW, sum.HeldKWh+r.HeldKWh
		sum.ReboundKWh += r.ReboundKWh
		sum.BaselineKW, sum.PreheatKWh = sum.BaselineKW+r.BaselineKW, sum.PreheatKWh+r.PreheatKWh
		sum.Parts = append(sum.Parts, r.Parts...)
		for i, p := range r.Points {
			if i == len(sum.Points) {
				sum.Points = append(sum.Points, p)
			} else {
				sum.Points[i] = addPoints(sum.Points[i], p)
			}
		}
	}
	sum.Points = slices.DeleteFunc(sum.Points, func(p schema.ReductionPoint) bool { return !p.At.Before(sum.AsOf) })
	sum.Parts = mergeParts(sum.Parts)
	sum.FirmKW = firm(&sum)
	return sum
}

func addPoints(a, b schema.ReductionPoint) schema.ReductionPoint {
	variance := ownVariance(a) + ownVariance(b)
	a.BaselineKW += b.BaselineKW
	a.ActualKW += b.ActualKW
	a.ReductionKW += b.ReductionKW
	a.OtherEventsKW += b.OtherEventsKW
	a.UnconfirmedKW += b.UnconfirmedKW
	a.HeldKW += b.HeldKW
	a.CommonErrorKW += b.CommonErrorKW
	a.ErrorKW = band(a, variance)
	return a
}

func addParts(a, b schema.ReductionPart) schema.ReductionPart {
	a.Homes, a.BaselineKW, a.MeanKW, a.HeldKW = a.Homes+b.Homes, a.BaselineKW+b.BaselineKW, a.MeanKW+b.MeanKW, a.HeldKW+b.HeldKW
	a.PreheatKWh, a.ReboundKWh = a.PreheatKWh+b.PreheatKWh, a.ReboundKWh+b.ReboundKWh
	return a
}

// mergeParts sorts parts by name, and adds up those of one name.
func mergeParts(parts []schema.ReductionPart) []schema.ReductionPart {
	slices.SortStableFunc(parts, func(a, b schema.ReductionPart) int { return cmp.Compare(a.Name, b.Name) })
	merged := parts[:0]
	for _, part := range parts {
		if last := len(merged) - 1; last >= 0 && merged[last].Name == part.Name {
			merged[last] = addParts(merged[last], part)
		} else {
			merged = append(merged, part)
		}
	}
	return merged
}

// firm returns the lowest mean reduction over 15 minutes of the cut, or the mean so far if it is younger.
func firm(r *schema.Reduction) float64 {
	var minutes []float64
	left := 60 * r.CutKWh // in kW-minutes
	for _, p := range r.Points {
		// A transformer's last quarter hour may pass the end. Its part in the cut has what the others leave of the cut's energy.
		if rest := int(r.End.Sub(p.At) / time.Minute); rest < p.Minutes {
			p.Minutes, p.ReductionKW = max(rest, 0), left/float64(max(rest, 1))
		}
		left -= float64(p.Minutes) * p.ReductionKW
		for range p.Minutes {
			minutes = append(minutes, p.ReductionKW)
		}
	}
	window := min(firmMinutes, len(minutes))
	if window == 0 {
		return 0
	}
	lowest, sum := math.Inf(1), 0.0
	for i, reduction := range minutes {
		sum += reduction
		if i >= window {
			sum -= minutes[i-window]
		}
		if i >= window-1 {
			lowest = min(lowest, sum)
		}
	}
	return lowest / float64(window)
}
