package control

import (
	"cmp"
	"maps"
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/format3/grid"
	"northmere.example/rebound/protocol"
)

const (
	// sectionHomes is the size past which a feeder is split among shards.
	sectionHomes = 5000
	// typicalHome stands in for homes when a transformer is enrolled before them.
	typicalHome protocol.Watts = 2500
)

// placer chooses shards for new transformers. A feeder stays whole where it
// can, so that one owner sees all of its ceiling and all of its spare room.
// A transformer never changes shard afterwards: shards move instead.
type placer struct {
	load     []int                   // homes, by shard; index 0 is unused
	sections map[string][]grid.Shard // by feeder
	size     map[section]int         // homes
}

type section struct {
	feeder string
	shard  grid.Shard
}

// place chooses a shard for each of an import's new transformers, given the known ones.
func place(shards int, known []transformerRow, items []Item) {
	var fresh []*Item
	for i := range items {
		if items[i].isNewTransformer {
			fresh = append(fresh, &items[i])
		}
	}
	if len(fresh) == 0 {
		return
	}
	arriving := make(map[string]int32, len(fresh))
	for _, item := range items {
		if item.Home != nil {
			arriving[item.Home.Transformer]++
		}
	}
	weightOf := func(item *Item) int {
		t, _ := item.Transformer.Over(nil, grid.DefaultPowerFactor)
		return weight(t, arriving[t.ID])
	}
	p := placer{load: make([]int, shards+1), sections: map[string][]grid.Shard{}, size: map[section]int{}}
	for _, t := range known {
		p.add(section{t.Feeder, t.shard}, weight(t.Transformer, t.homes))
	}
	byFeeder, growth := map[string][]*Item{}, map[string]int{}
	for _, item := range fresh {
		feeder := item.Transformer.Feeder
		byFeeder[feeder] = append(byFeeder[feeder], item)
		growth[feeder] += weightOf(item)
	}
	// The largest feeders go first, and the small ones fill the gaps.
	feeders := slices.SortedFunc(maps.Keys(byFeeder), func(a, b string) int {
		return cmp.Or(growth[b]-growth[a], cmp.Compare(a, b))
	})
	for _, feeder := range feeders {
		p.open(feeder, growth[feeder])
		for _, item := range byFeeder[feeder] {
			s := p.smallest(feeder)
			p.add(s, weightOf(item))
			item.Shard = s.shard
		}
	}
}

func weight(t grid.Transformer, homes int32) int {
	if homes > 0 {
		return int(homes)
	}
	return max(1, int(t.Nameplate/typicalHome))
}

func (p *placer) add(s section, homes int) {
	if _, known := p.size[s]; !known {
		p.sections[s.feeder] = append(p.sections[s.feeder], s.shard)
	}
	p.size[s] += homes
	p.load[s.shard] += homes
}

// open gives a feeder enough sections for its growth, on the least loaded shards that have none of it.
func (p *placer) open(feeder string, growth int) {
	homes := growth
	var free []grid.Shard
	for shard := grid.Shard(1); int(shard) < len(p.load); shard++ {
		size, known := p.size[section{feeder, shard}]
		homes += size
		if !known {
			free = append(free, shard)
		}
	}
	slices.SortStableFunc(free, func(a, b grid.Shard) int { return p.load[a] - p.load[b] })
	missing := (homes+sectionHomes-1)/sectionHomes - len(p.sections[feeder])
	for _, shard := range free[:min(max(missing, 0), len(free))] {
		p.add(section{feeder, shard}, 0)
	}
}

// smallest deals a feeder's transformers round its sections, which keeps them alike.
func (p *placer) smallest(feeder string) section {
	return section{feeder, slices.MinFunc(p.sections[feeder], func(a, b grid.Shard) int {
		return p.size[section{feeder, a}] - p.size[section{feeder, b}]
	})}
}
