package estimate

import (
	"cmp"
	"math"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/sim/chance"
)

const (
	// A home that is not enrolled takes this share of the time that an enrolled one does.
	otherHomeWork = 0.25
	// batchWork is the most homes in one run. A run has one core, so this bounds the wait on a machine with many.
	batchWork = 1500
	// A sampled group has at least so many homes played, so that chance does not drown its cut.
	leastGroupWork = 1000
)

// extent is how much of a fleet some transformers are, by each measure that scales a sample up.
type extent struct {
	transformers, homes, enrolled float64
	// These are rough and need no run: what enrolled homes could give, what all homes draw, and the limits.
	cutKW, loadKW, limitKW float64
}

func extentOf(transformers ...*transformer) (e extent) {
	const coldC, cop, furnaceDuty, otherKW, tankKW, carKW = 35, 2.2, 0.3, 1.2, 0.5, 1.5
	for _, t := range transformers {
		e.transformers, e.limitKW = e.transformers+1, e.limitKW+t.Limit.KW()
		for _, h := range t.homes {
			rated, heat := h.heater.Rated.KW(), h.lossKWPerC*coldC
			var kw float64
			switch h.heater.Kind {
			case grid.HeatPump:
				kw = min(heat/cop, rated)
			case grid.Resistance:
				kw = min(heat, rated)
			case grid.Furnace:
				kw = furnaceDuty * rated
			}
			kw += min(h.tank.Rated.KW(), tankKW) + min(h.charger.Rated.KW(), carKW)
			e.homes, e.loadKW = e.homes+1, e.loadKW+kw+otherKW
			if h.enrolled {
				e.enrolled, e.cutKW = e.enrolled+1, e.cutKW+kw+min(h.battery.Rated.KW(), otherKW)
			}
		}
	}
	return e
}

func (e extent) work() float64 { return e.enrolled + otherHomeWork*(e.homes-e.enrolled) }

func (e extent) loading() float64 { return e.loadKW / e.limitKW }

// group is feeders that are played as one. It is a single feeder unless the fleet is sampled.
type group struct {
	feeders []*feeder
	played  []*transformer
	// The extents are taken before any house is fitted, since only the played ones are.
	ofFeeder      []extent
	whole, sample extent
}

// sample chooses the transformers to play. Where it cannot take all, feeders that are alike share a sample.
func (f *fleet) sample() (groups []*group) {
	extents, work := map[*feeder]extent{}, 0.0
	var feeders []*feeder
	for _, feeder := range f.feeders {
		if extents[feeder] = extentOf(feeder.transformers...); extents[feeder].enrolled > 0 {
			feeders, work = append(feeders, feeder), work+extents[feeder].work()
		}
	}
	share := min(float64(f.Sample)/work, 1)
	slices.SortStableFunc(feeders, func(a, b *feeder) int {
		return cmp.Or(cmp.Compare(a.weather.Zone, b.weather.Zone), cmp.Compare(extents[a].loading(), extents[b].loading()))
	})
	var inGroup float64
	for _, feeder := range feeders {
		if n := len(groups); n == 0 || share == 1 || inGroup*share >= leastGroupWork || groups[n-1].feeders[0].weather != feeder.weather {
			groups, inGroup = append(groups, &group{}), 0
		}
		g := groups[len(groups)-1]
		g.feeders, g.ofFeeder, inGroup = append(g.feeders, feeder), append(g.ofFeeder, extents[feeder]), inGroup+extents[feeder].work()
	}
	for i, g := range groups {
		g.take(share, chance.New(f.Seed).Named("sample").For(i))
	}
	return groups
}

// take picks transformers at even steps from the least loaded to the most. A small group gets more than its share.
func (g *group) take(share float64, s chance.Stream) {
	var all []*transformer
	loading := map[*transformer]float64{}
	for _, feeder := range g.feeders {
		for _, t := range feeder.transformers {
			all, loading[t] = append(all, t), extentOf(t).loading()
		}
	}
	slices.SortStableFunc(all, func(a, b *transformer) int { return cmp.Compare(loading[a], loading[b]) })
	g.whole = extentOf(all...)
	share, phase := max(share, leastGroupWork/2/g.whole.work()), s.Float()
	for ; g.sample.enrolled == 0; share *= 2 {
		g.played = nil
		for at := phase / share; int(at) < len(all); at += 1 / min(share, 1) {
			g.played = append(g.played, all[int(at)])
		}
		if share >= 1 {
			g.played = all
		}
		g.sample = extentOf(g.played...)
	}
}

func (g *group) sampled() bool { return g.sample.transformers < g.whole.transformers }

func playedIn(groups []*group) (played []*transformer) {
	for _, g := range groups {
		played = append(played, g.played...)
	}
	return played
}

// part is a group's transformers, or an even share of them, which a run has as one feeder.
type part struct {
	group        *group
	transformers []*transformer
}

// batch is the parts that one run plays.
type batch struct {
	parts []part
	work  float64
}

// batchesOf splits large groups and gathers small ones. The largest batch comes first.
func batchesOf(groups []*group) (batches []*batch) {
	for _, g := range groups {
		for _, p := range g.split() {
			work := extentOf(p.transformers...).work()
			i := slices.IndexFunc(batches, func(b *batch) bool { return b.work+work <= batchWork })
			if i < 0 {
				i, batches = len(batches), append(batches, &batch{})
			}
			batches[i].parts, batches[i].work = append(batches[i].parts, p), batches[i].work+work
		}
	}
	slices.SortStableFunc(batches, func(a, b *batch) int { return cmp.Compare(b.work, a.work) })
	return batches
}

// split deals out first the transformers that have enrolled homes, so that every part has some.
func (g *group) split() []part {
	var with, without []*transformer
	for _, t := range g.played {
		if extentOf(t).enrolled > 0 {
			with = append(with, t)
		} else {
			without = append(without, t)
		}
	}
	parts := make([]part, min(int(math.Ceil(g.sample.work()/batchWork)), len(with)))
	for i, t := range append(with, without...) {
		p := &parts[i%len(parts)]
		p.group, p.transformers = g, append(p.transformers, t)
	}
	return parts
}
