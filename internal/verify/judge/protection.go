package judge

import (
	"cmp"
	"slices"

	"northmere.example/rebound/protocol"
)

// pickupWatch is how long after the power's return, and before its first cut, load is compared.
const pickupWatch protocol.Minute = 60

// order is leave for the dispatcher to act on some homes for some time.
type order struct {
	scope       scope
	from, until protocol.Minute
	limitKW     float64
}

func (c *conclusion) protected(d district, m protocol.Minute) bool {
	return slices.ContainsFunc(c.protections, func(p order) bool { return p.from <= m && m < p.until && p.scope.has(d) })
}

// judgeProtectedComfort bounds the homes that protection leaves cold in any minute. Events and power cuts answer for their own aftermath.
func (c *conclusion) judgeProtectedComfort() {
	if len(c.protections) == 0 {
		return
	}
	var count coldCount
	for _, truth := range c.tally.Truths {
		d, watched := c.districtOf(truth), c.newSeries()
		for _, p := range c.protections {
			if p.scope.has(d) {
				c.during(watched, p.from, p.until).fill(1)
			}
		}
		for _, e := range c.events {
			if e.ran() && e.scope.has(d) {
				clear(c.during(watched, e.start, e.end+maxRecoveryMinutes))
			}
		}
		for _, cut := range truth.PowerCuts {
			clear(c.during(watched, cut.From.Minute(), cut.Until.Minute()+maxRecoveryMinutes))
		}
		for i := range min(len(watched), len(truth.Cold)) {
			if watched[i] > 0 {
				count.addMinute(i, float64(truth.Cold[i]), truth.Homes)
			}
		}
	}
	worst, at := 0.0, 0
	for i, cold := range count.cold {
		if share := cold / max(count.homes[i], 1); share > worst {
			worst, at = share, i
		}
	}
	c.result.ProtectedColdPct = measured(100 * worst)
	c.use("protected_comfort", worst, maxColdShare)
	if worst > maxColdShare {
		c.fail("protected_comfort", "%.1f%% of protected homes were cold at %s", 100*worst, stamp((c.run.Start + protocol.Minute(at)).Start()))
	} else if c.stoppedEarly() {
		c.skip("protected_comfort")
	}
}

// blackout is a time in which some of a feeder's transformers had no power. It returned to them from first until last.
type blackout struct {
	from, first, last protocol.Minute
	truths            []*Truth
}

// blackouts returns each feeder's, in order.
func (c *conclusion) blackouts() map[string][]*blackout {
	type cut struct {
		Span
		truth *Truth
	}
	var cuts []cut
	for _, truth := range c.tally.Truths {
		for _, span := range truth.PowerCuts {
			if n := len(cuts) - 1; n >= 0 && cuts[n].truth == truth && span.From <= cuts[n].Until {
				cuts[n].Until = max(cuts[n].Until, span.Until)
			} else {
				cuts = append(cuts, cut{span, truth})
			}
		}
	}
	slices.SortStableFunc(cuts, func(a, b cut) int { return cmp.Compare(a.From, b.From) })
	byFeeder := map[string][]*blackout{}
	for _, cut := range cuts {
		list, from, until := byFeeder[cut.truth.Feeder], cut.From.Minute(), cut.Until.Minute()
		if len(list) == 0 || from > list[len(list)-1].from {
			list = append(list, &blackout{from: from, first: until})
		}
		b := list[len(list)-1]
		b.first, b.last, b.truths = min(b.first, until), max(b.last, until), append(b.truths, cut.truth)
		byFeeder[cut.truth.Feeder] = list
	}
	return byFeeder
}

// judgePickup measures the load as power returns, and judges how soon protected homes are warm.
func (c *conclusion) judgePickup() {
	var excess, twinExcess float64
	var count coldCount
	byFeeder := c.blackouts()
	for _, feeder := range c.grid.feeders() {
		for _, b := range byFeeder[feeder] {
			if b.last >= c.run.End && slices.ContainsFunc(b.truths, func(t *Truth) bool { return c.protected(c.districtOf(t), b.from) }) {
				c.skip("recovery")
			}
			if b.first >= c.run.End {
				continue
			}
			load, twin := c.newSeries(), c.newSeries()
			for _, truth := range b.truths {
				own, twins := truth.Load, truth.Twins[0]
				if truth.Enrolled != nil {
					own, twins = truth.Enrolled, truth.TwinEnrolled
				}
				load.add(kilowatts(own), 1)
				twin.add(kilowatts(twins), 1)
				c.countAfterReturn(&count, truth, b)
			}
			firstCut := byFeeder[feeder][0].from
			rise := func(s series) float64 {
				before := c.during(s, firstCut-pickupWatch, firstCut)
				if len(before) == 0 {
					before = series{0}
				}
				return c.during(s, b.first, b.last+pickupWatch).rolling().highest() - before.mean()
			}
			excess, twinExcess = excess+rise(load), twinExcess+rise(twin)
		}
	}
	if twinExcess > 0 {
		c.result.ExcessPickupPct = measured(100 * excess / twinExcess)
	}
	if len(count.cold) > 0 {
		c.result.PickupRecovery = c.recovery(count, "the power's return")
	}
}

// countAfterReturn adds a protected transformer's homes, by the minutes since its power returned, until a later cut or event answers for them.
func (c *conclusion) countAfterReturn(count *coldCount, truth *Truth, b *blackout) {
	d, from, until := c.districtOf(truth), b.from, c.run.End
	for _, cut := range truth.PowerCuts {
		if cut.From.Minute() <= from {
			from = max(from, cut.Until.Minute())
		} else {
			until = min(until, cut.From.Minute())
		}
	}
	for _, e := range c.events {
		if e.ran() && e.scope.has(d) && e.end > from {
			until = min(until, e.start)
		}
	}
	if c.protected(d, from) {
		for m := from; m < until && c.index(m) < len(truth.Cold); m++ {
			count.addMinute(int(m-from), float64(truth.Cold[c.index(m)]), truth.Homes)
		}
	}
}
