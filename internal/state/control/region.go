package control

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/schema"
)

// Events cut whole feeders, so a region is a fact of the feeder. A transformer that names none is in its feeder's.

// withRegions returns rows in which each transformer that joins an enrolled feeder, and gives no region, has that feeder's.
// It faults those that would give a feeder two.
func (c *comparison) withRegions(known []transformerRow, rows []grid.TransformerRow) []grid.TransformerRow {
	rows = slices.Clone(rows)
	listed := make(map[string]*grid.TransformerRow, len(rows))
	for i := range rows {
		if rows[i].Status != grid.Removed {
			listed[rows[i].ID] = &rows[i]
		}
	}
	// settled has, by feeder, a transformer that stays as it is, with a region if any has one.
	settled, before := map[string]grid.Transformer{}, map[string]*transformerRow{}
	for i := range known {
		t := &known[i]
		if row := listed[t.ID]; row != nil {
			if after, _ := t.withImport(row); after.Feeder != t.Feeder || after.Region != t.Region {
				before[t.ID] = t
				continue
			}
			delete(listed, t.ID)
		}
		if settled[t.Feeder].Region == "" {
			settled[t.Feeder] = t.Transformer
		}
	}
	stated := map[string]grid.Transformer{}
	for i := range rows {
		row := &rows[i]
		if listed[row.ID] != row {
			continue
		}
		t, _ := before[row.ID].withImport(row)
		other, enrolled := settled[t.Feeder]
		switch blank := row.Blank.Has(grid.RegionCell); {
		case blank && enrolled:
			row.Region, row.Blank = other.Region, row.Blank&^grid.RegionCell
			continue
		case blank && t.Region == "":
			continue
		case other.Region == "":
			other = cmp.Or(stated[t.Feeder], t)
			stated[t.Feeder] = other
		}
		if other.Region != t.Region {
			c.fault(schema.TableTransformers, t.ID, "its region is %q, but that of %s on feeder %q is %q, and a feeder is in one region; give all its transformers the same, or give each part a feeder of its own",
				cmp.Or(t.Region, "none"), other.ID, t.Feeder, cmp.Or(other.Region, "none"))
		}
	}
	return rows
}

// feedersIn returns the feeders that some region and feeder names select.
func (d *Directory) feedersIn(scope schema.Scope) (map[string]bool, error) {
	matched := make(map[string]bool, len(scope))
	for _, name := range scope {
		matched[name] = false
	}
	match := func(name string) bool {
		_, listed := matched[name]
		if listed = listed && name != ""; listed {
			matched[name] = true
		}
		return listed
	}
	feeders := map[string]bool{}
	for i := range d.transformers.rows {
		t := &d.transformers.rows[i]
		if byFeeder, byRegion := match(t.Feeder), match(t.Region); byFeeder || byRegion {
			feeders[t.Feeder] = true
		}
	}
	for _, name := range scope {
		if !matched[name] {
			return nil, schema.Errorf(schema.Invalid, "no region or feeder is named %q; 'rebound fleet show' lists them", name)
		}
	}
	// Earlier releases let a feeder have two regions.
	for i := range d.transformers.rows {
		if t := &d.transformers.rows[i]; feeders[t.Feeder] && t.Region != "" && !matched[t.Feeder] && !matched[t.Region] {
			return nil, schema.Errorf(schema.Invalid, "part of feeder %q is in region %q, which is not in the scope; add the feeder to the scope, or import it with one region", t.Feeder, t.Region)
		}
	}
	return feeders, nil
}
