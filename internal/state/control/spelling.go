package control

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/schema"
)

// checkSpellings refuses imported transformers that spell a feeder, region or zone otherwise than a known
// transformer does. An import that respells every transformer of a group may do so.
//
// This is no part of applying an Import, since Unicode's tables may differ between the servers' releases.
func (c *comparison) checkSpellings(known []transformerRow, items []Item) {
	imported := map[string]*grid.TransformerRow{}
	for _, item := range items {
		if item.Transformer != nil {
			imported[item.Transformer.ID] = item.Transformer
		}
	}
	enrolled, usual := map[group]bool{}, map[group]string{}
	for i := range known {
		before, after := known[i].Transformer, known[i].Transformer
		if row := imported[before.ID]; row != nil {
			after, _ = known[i].withImport(row)
		}
		for n, g := range groupsOf(before) {
			if !enrolled[g] && g == groupsOf(after)[n] {
				enrolled[g], usual[g.folded()] = true, g.name
			}
		}
	}
	for _, item := range items {
		if item.Transformer == nil {
			continue
		}
		for _, g := range groupsOf(item.Transformer.Transformer) {
			if name, known := usual[g.folded()]; known && !enrolled[g] {
				c.fault(schema.TableTransformers, item.Transformer.ID, "%v is enrolled as %q; use that spelling", g, name)
			}
		}
	}
}

// followSpellings gives a respelt feeder or region the rating and the orders that it had.
func (s *State) followSpellings(before, after *grid.Transformer) {
	respelt := func(from, to string) bool { return from != to && grid.FoldName(from) == grid.FoldName(to) }
	if old := s.Directory.feeders.get(before.Feeder); old != nil && respelt(before.Feeder, after.Feeder) {
		moved := *old
		moved.name = after.Feeder
		s.Directory.feeders.remove(before.Feeder)
		s.Directory.feeders.put(moved)
	}
	follow := func(names *[]string, from, to string) {
		if respelt(from, to) && slices.Contains(*names, from) && !slices.Contains(*names, to) {
			*names = slices.Sorted(slices.Values(append(slices.Clip(*names), to)))
			s.settingsChanged()
		}
	}
	for i := range s.protections {
		if row := &s.protections[i]; !row.over {
			follow(&row.order.Scope.Feeders, before.Feeder, after.Feeder)
			follow(&row.order.Scope.Regions, before.Region, after.Region)
		}
	}
}

// doubtEmptiedFeeders doubts an import that leaves a rating with no transformer, as renaming its feeder does.
func (c *comparison) doubtEmptiedFeeders(ratings []rating, known []transformerRow, items []Item) {
	moved := map[string]string{}
	for _, item := range items {
		if t := item.Transformer; t != nil {
			moved[t.ID] = t.Feeder
		}
	}
	had, left := map[string]string{}, map[string]bool{}
	for i := range known {
		t := &known[i]
		had[t.Feeder], left[cmp.Or(moved[t.ID], t.Feeder)] = t.ID, true
	}
	for _, name := range slices.Collect(maps.Keys(left)) {
		left[grid.FoldName(name)] = true
	}
	for _, r := range ratings {
		if id := had[r.name]; id != "" && !left[grid.FoldName(r.name)] {
			c.doubts.add(losesRating, schema.TableTransformers, id, "it is the last to leave feeder %s, which has %v; rate its new feeder, and protect it if the old one was", r.name, r)
		}
	}
}

// group is a name that several transformers share, and the column that holds it.
type group struct{ column, name string }

func groupsOf(t grid.Transformer) [3]group {
	return [3]group{{"feeder", t.Feeder}, {"region", t.Region}, {"weather_zone", t.WeatherZone}}
}

func (g group) folded() group  { return group{g.column, grid.FoldName(g.name)} }
func (g group) String() string { return fmt.Sprintf("%s %q", g.column, g.name) }
