package planner

import (
	"slices"
	"sync"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// round is one pass of planning over some or all of a section's transformers.
type round struct {
	timeline
	now      protocol.Instant
	section  Section
	orders   []Order
	forecast outlook
	sites    []site
	// overriding is overridingShares.
	overriding []float32

	// guide steers the sites. A whole round works it out, and a local one borrows it.
	guide guide
	local bool
	// first means that the round makes an event's first plans. They must fit beside the allowance of every device that has none yet.
	first bool
	// For a whole round, by step, in kW: the section's load with no event, and the most that it should draw.
	baseline, ceiling []float32
	totals            totals
	// feederBound means that the ceiling on recovery limited the cut.
	feederBound bool

	// Working memory.
	floats, margins []float32
	auction         auction
	draft           ledger.Draft
}

// Rounds are pooled because one holds megabytes, and a shard has many sections but plans one at a time.
var rounds = sync.Pool{New: func() any { return new(round) }}

// newRound returns a round that can make plans, and so looks no further than a plan may last.
func newRound(now protocol.Instant, section Section, orders []Order, forecast *forecast.Outlook) *round {
	return newRoundOver(planLength, now, section, orders, forecast)
}

// newRoundOver returns a round that looks up to the given time beyond the preheating of its first cut.
func newRoundOver(length protocol.Minute, now protocol.Instant, section Section, orders []Order, forecast *forecast.Outlook) *round {
	r := rounds.Get().(*round)
	*r = round{
		timeline: newTimeline(now.Minute(), length, orders, outlook{forecast}.lightAir()),
		now:      now,
		section:  section,
		orders:   orders,
		forecast: outlook{forecast},
		sites:    r.sites[:0],
		floats:   r.floats[:0],
		margins:  r.margins,
		draft:    r.draft,
	}
	return r
}

func (r *round) close() { rounds.Put(r) }

// add brings the transformer at a position into the round.
func (r *round) add(position int) {
	if r.overriding == nil {
		r.overriding = r.overridingShares()
	}
	n := len(r.sites)
	if r.sites = slices.Grow(r.sites, 1)[:n+1]; !r.load(&r.sites[n], position) {
		r.sites = r.sites[:n]
	}
}

// addAll makes this a whole round.
func (r *round) addAll() {
	r.guide.rise = r.passedRise()
	for position := range r.section.Len() {
		r.add(position)
	}
	r.baseline = r.total(func(s *site) []float32 { return s.baseline })
	r.totals = r.sumSites()
	r.ceiling = r.recoveryCeiling()
}

// total sums a series over the sites.
func (r *round) total(of func(*site) []float32) []float32 {
	sum := r.series()
	for i := range r.sites {
		for k, x := range of(&r.sites[i]) {
			sum[k] += x
		}
	}
	return sum
}

// series returns a zero for each step. It lasts as long as the round.
func (r *round) series() []float32 {
	n, used := len(r.steps), len(r.floats)
	if used+n > cap(r.floats) {
		r.floats, used = make([]float32, 0, 2*cap(r.floats)+64*n), 0
	}
	r.floats = r.floats[:used+n]
	result := r.floats[used : used+n : used+n]
	clear(result)
	return result
}

// outlook adapts a forecast to a timeline.
type outlook struct{ *forecast.Outlook }

// sameTime returns m, or the same time a day earlier if the forecast does not reach m.
func (o outlook) sameTime(m protocol.Minute) protocol.Minute {
	for m >= o.Start+protocol.Horizon+forecast.BlockMinutes {
		m -= protocol.Horizon
	}
	return m
}

func (o outlook) block(m protocol.Minute) int { return o.Block(o.sameTime(m)) }

// mean returns the mean of a forecast over a step, in kW.
func (o outlook) mean(blocks *forecast.Blocks, s *step) float32 {
	third := (s.until - s.from) / 3
	return kW(blocks[o.block(s.from+third)]+blocks[o.block(s.until-1-third)]) / 2
}

// lightAir reports whether many houses have air that cools much faster than their walls. It goes by one on each transformer.
func (o outlook) lightAir() bool {
	var light int
	for i := range o.Transformers {
		if heaters := o.Transformers[i].Heaters; len(heaters) > 0 && heaters[0].Walls.Exchange > 0 {
			light++
		}
	}
	return 4*light > len(o.Transformers)
}

// roughness returns how far an hour's other load typically lies from the mean of the hours on either side.
// History comes by the hour, so this is the only sign of peaks that are shorter than that.
func (o outlook) roughness() float32 {
	const hour = int(60 / forecast.BlockMinutes)
	var bends []float32
	for i := hour; i+hour < len(o.Other); i++ {
		bend := kW(o.Other[i] - (o.Other[i-hour]+o.Other[i+hour])/2)
		bends = append(bends, most(bend, -bend))
	}
	slices.Sort(bends)
	return bends[len(bends)/2]
}

func (o outlook) overrideRate() float32 { return float32(o.OverrideRate) }

// transformer returns a transformer's forecast, or nil. It is usually at the same position as in the section.
func (o outlook) transformer(position int, id string) *forecast.Transformer {
	for i := range o.Transformers {
		if t := &o.Transformers[(position+i)%len(o.Transformers)]; t.ID == id {
			return t
		}
	}
	return nil
}
