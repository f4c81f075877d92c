package control

import (
	"cmp"
	"maps"
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/old/grid"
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

// place returns a shard for each of an import's new transformers.
func (d *Directory) place(fleet grid.Fleet) map[string]grid.Shard {
	fresh := slices.DeleteFunc(slices.Clone(fleet.Transformers), func(t grid.Transformer) bool { return d.Transformers.get(t.ID) != nil })
	if len(fresh) == 0 {
		return nil
	}
	arriving := make(map[string]int32, len(fresh))
	for i := range fleet.Homes {
		arriving[fleet.Homes[i].Transformer]++
	}
	p := placer{load: make([]int, d.Shards+1), sections: map[string][]grid.Shard{}, size: map[section]int{}}
	for _, t := range d.Transformers.Rows {
		p.add(section{t.Feeder, t.Shard}, weight(t.Transformer, t.Homes))
	}
	byFeeder, growth := map[string][]grid.Transformer{}, map[string]int{}
	for _, t := range fresh {
		byFeeder[t.Feeder] = append(byFeeder[t.Feeder], t)
		growth[t.Feeder] += weight(t, arriving[t.ID])
	}
	// The largest feeders go first, and the small ones fill the gaps.
	feeders := slices.SortedFunc(maps.Keys(byFeeder), func(a, b string) int {
		return cmp.Or(growth[b]-growth[a], cmp.Compare(a, b))
	})
	shards := make(map[string]grid.Shard, len(fresh))
	for _, feeder := range feeders {
		p.open(feeder, growth[feeder])
		for _, t := range byFeeder[feeder] {
			s := p.smallest(feeder)
			p.add(s, weight(t, arriving[t.ID]))
			shards[t.ID] = s.shard
		}
	}
	return shards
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
