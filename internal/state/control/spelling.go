package control

import (
	"fmt"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/schema"
)

// CheckSpellings refuses imported transformers that spell a feeder, region or zone otherwise than an enrolled
// transformer does. An import that has every transformer of a group may respell it.
//
// This is no part of applying an Import, since Unicode's tables may differ between the servers' releases.
func (d *Directory) CheckSpellings(rows []grid.Transformer) error {
	imported := make(map[string]bool, len(rows))
	for _, t := range rows {
		imported[t.ID] = true
	}
	enrolled, usual := map[group]bool{}, map[group]string{}
	for _, t := range d.transformers.rows {
		for _, g := range groupsOf(t.Transformer) {
			if !imported[t.ID] && !enrolled[g] {
				enrolled[g], usual[g.folded()] = true, g.name
			}
		}
	}
	var c comparison
	for _, t := range rows {
		for _, g := range groupsOf(t) {
			if name, known := usual[g.folded()]; known && !enrolled[g] {
				c.fault(schema.TableTransformers, t.ID, "%v is enrolled as %q; use that spelling", g, name)
			}
		}
	}
	return c.refusal()
}

// group is a name that several transformers share, and the column that holds it.
type group struct{ column, name string }

func groupsOf(t grid.Transformer) [3]group {
	return [3]group{{"feeder", t.Feeder}, {"region", t.Region}, {"weather_zone", t.WeatherZone}}
}

func (g group) folded() group  { return group{g.column, grid.FoldName(g.name)} }
func (g group) String() string { return fmt.Sprintf("%s %q", g.column, g.name) }
