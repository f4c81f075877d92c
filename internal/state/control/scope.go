package control

import (
	"maps"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/schema"
)

// Select finds what a list of region, feeder and transformer names selects. An empty list selects everything.
// A name that is both a transformer's and a feeder's or a region's means the wider one.
func (d *Directory) Select(names schema.Scope) (scope protection.Scope, reach Reach, err error) {
	regions, feeders := map[string]bool{}, map[string]bool{}
	for i := range d.transformers.rows {
		regions[d.transformers.rows[i].Region], feeders[d.transformers.rows[i].Feeder] = true, true
	}
	for _, f := range d.feeders.rows {
		if f.substation != "" && d.transformers.get(f.substation) == nil {
			feeders[f.substation] = true
		}
	}
	var wide schema.Scope
	for _, name := range slices.Sorted(slices.Values(distinct(names))) {
		switch {
		case name != "" && regions[name]:
			wide, scope.Regions = append(wide, name), append(scope.Regions, name)
		case feeders[name]:
			wide = append(wide, name)
		case d.transformers.get(name) != nil:
			scope.Transformers = append(scope.Transformers, name)
		default:
			return scope, reach, schema.Errorf(schema.Invalid, "no region, feeder or transformer is named %.130q; 'rebound fleet show' and 'rebound transformer list' list them", name)
		}
	}
	selected, err := d.feedersIn(wide)
	if err != nil {
		return scope, reach, err
	}
	scope.Feeders = slices.Sorted(maps.Keys(selected))
	return scope, d.reachOf(&scope), nil
}

// reachOf counts what a scope selects now.
func (d *Directory) reachOf(scope *protection.Scope) Reach {
	reach, shards := Reach{Feeders: scope.Feeders, Named: scope.Transformers}, map[grid.Shard]bool{}
	for i := range d.transformers.rows {
		if t := &d.transformers.rows[i]; scope.Covers(&t.Transformer) {
			shards[t.shard] = true
			reach.Transformers++
			reach.Homes += int(t.homes)
		}
	}
	reach.Shards = slices.Sorted(maps.Keys(shards))
	return reach
}
