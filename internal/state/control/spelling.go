package control

import (
	"fmt"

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

// group is a name that several transformers share, and the column that holds it.
type group struct{ column, name string }

func groupsOf(t grid.Transformer) [3]group {
	return [3]group{{"feeder", t.Feeder}, {"region", t.Region}, {"weather_zone", t.WeatherZone}}
}

func (g group) folded() group  { return group{g.column, grid.FoldName(g.name)} }
func (g group) String() string { return fmt.Sprintf("%s %q", g.column, g.name) }
