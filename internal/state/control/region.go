package control

import (
	"cmp"
	"maps"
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
	// had is each feeder's region so far, and named says that the rows give it one.
	had, named := map[string]string{}, map[string]bool{}
	for _, row := range listed {
		named[row.Feeder] = named[row.Feeder] || !row.Blank.Has(grid.RegionCell)
	}
	for i := range known {
		t := &known[i]
		had[t.Feeder] = cmp.Or(had[t.Feeder], t.Region)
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
		if was := before[row.ID]; was != nil && !named[t.Feeder] && row.Blank.Has(grid.RegionCell) {
			t.Region = cmp.Or(t.Region, had[was.Feeder])
		}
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
	return keepingRegions(known, rows, had)
}

// keepingRegions returns rows by which no transformer loses the region that it had from its feeder, because the one that named it
// has left, or because it leaves for a new feeder itself.
func keepingRegions(known []transformerRow, rows []grid.TransformerRow, had map[string]string) []grid.TransformerRow {
	has, left := map[string]bool{}, map[string]bool{}
	position := make(map[string]int, len(rows))
	for i := range rows {
		if rows[i].Status != grid.Removed {
			position[rows[i].ID] = i
			has[rows[i].Feeder] = has[rows[i].Feeder] || rows[i].Region != ""
		}
	}
	after := make([]grid.Transformer, len(known))
	for i := range known {
		t := &known[i]
		after[i] = t.Transformer
		if at, listed := position[t.ID]; listed {
			after[i], _ = t.withImport(&rows[at])
		}
		has[after[i].Feeder] = has[after[i].Feeder] || after[i].Region != ""
		left[t.Feeder] = left[t.Feeder] || t.Region != "" && after[i].Feeder != t.Feeder
	}
	for i := range known {
		t, feeder := &known[i], after[i].Feeder
		at, listed := position[t.ID]
		_, enrolled := had[feeder]
		if has[feeder] || had[t.Feeder] == "" || listed && !rows[at].Blank.Has(grid.RegionCell) || enrolled && (feeder != t.Feeder || !left[feeder]) {
			continue
		}
		if !listed {
			at, rows = len(rows), append(rows, grid.TransformerRow{Transformer: grid.Transformer{ID: t.ID}, Blank: ^grid.Cells(0)})
		}
		rows[at].Region, rows[at].Blank, has[feeder] = had[t.Feeder], rows[at].Blank&^grid.RegionCell, true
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
	// A name means a substation only if no feeder or region has it, so that adding one widens no scope.
	taken := maps.Clone(matched)
	for _, f := range d.feeders.rows {
		if wider, listed := taken[f.substation]; listed && !wider && match(f.substation) {
			feeders[f.name], matched[f.name] = true, true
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

// CheckFeeder refuses a name that is not that of a feeder, unless it is empty.
func (d *Directory) CheckFeeder(name string) error {
	switch rows := d.transformers.rows; {
	case name == "" || slices.ContainsFunc(rows, func(t transformerRow) bool { return t.Feeder == name }):
		return nil
	case slices.ContainsFunc(rows, func(t transformerRow) bool { return t.Region == name }):
		return schema.Errorf(schema.Invalid, "%.130q is a region; give one of its feeders, which 'rebound fleet show' lists", name)
	}
	return schema.Errorf(schema.Invalid, "no feeder is named %.130q; 'rebound fleet show' lists them", name)
}
