package control

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/schema"
)

// maxRowChanges bounds the lists of rows in a schema.ImportResult.
const maxRowChanges = 100

// The positions of the tables, in a Tally and elsewhere.
const (
	transformersTable = iota
	homesTable
	devicesTable
)

var tableNames = [...]string{schema.TableTransformers, schema.TableHomes, schema.TableDevices}

// Diff checks an import against the directory. It returns the items that change anything, transformers first, and a summary;
// or an error that lists the faulty rows. Ids must be unique within each table of the import.
func (d *Directory) Diff(rows grid.Rows, level wire.Level) ([]Item, schema.ImportResult, error) {
	c := comparison{look: func(step func(*Directory)) { step(d) }, level: level}
	items, err := c.compare(rows)
	return items, c.result, err
}

// comparison is one import's check against the directory.
type comparison struct {
	// look runs a short step with the directory.
	look      func(step func(*Directory))
	directory *Directory
	level     wire.Level
	undated   int
	// arriving holds the import's new transformers.
	arriving map[string]bool

	result schema.ImportResult
	faults []schema.RowError
	faulty int

	doubts doubts
	// changedHomes counts the enrolled ones that change, in their own row or in a device.
	changedHomes int
	// added holds the new ids of each table, if reviewing.
	added     [len(tableNames)][]string
	reviewing bool
	// skipped holds the hashes of the rows that are skipped.
	skipped []uint64
}

func (c *comparison) compare(rows grid.Rows) ([]Item, error) {
	c.arriving = map[string]bool{}
	items := c.itemsOf(rows)
	changed := items[:0]
	for _, slice := range sliceUp(items) {
		c.look(func(d *Directory) {
			c.directory = d
			for _, item := range slice {
				if item.Transformer != nil {
					c.transformer(&item)
				} else {
					c.homeAndDevices(&item)
				}
				if item.rows() > 0 {
					changed = append(changed, item)
				}
			}
		})
	}
	return changed, c.refusal()
}

// itemsOf gathers rows by their subject. The items point into the rows.
func (c *comparison) itemsOf(rows grid.Rows) []Item {
	items := make([]Item, 0, len(rows.Transformers)+len(rows.Homes))
	for i := range rows.Transformers {
		items = append(items, Item{Transformer: &rows.Transformers[i]})
	}
	positions := make(map[string]int32, min(len(rows.Homes), len(rows.Devices)))
	for i := range rows.Homes {
		if len(rows.Devices) > 0 {
			positions[rows.Homes[i].ID] = int32(len(items))
		}
		items = append(items, Item{HomeID: rows.Homes[i].ID, Home: &rows.Homes[i]})
	}
	for i := range rows.Devices {
		device := &rows.Devices[i]
		home := device.Home
		if device.Blank.Has(grid.HomeCell) {
			c.look(func(d *Directory) {
				if known := d.devices.get(device.ID); known != nil {
					home = known.Home
				}
			})
		}
		at, listed := positions[home]
		if !listed {
			at = int32(len(items))
			positions[home], items = at, append(items, Item{HomeID: home})
		}
		items[at].Devices = append(items[at].Devices, device)
	}
	return items
}

// refusal lists the faulty rows, if there are any.
func (c *comparison) refusal() error {
	if c.faulty == 0 {
		return nil
	}
	err := schema.Errorf(schema.Invalid, "nothing was imported, because of %s; correct the files and import again", schema.Count(c.faulty, "faulty row"))
	err.Rows = c.faults
	slices.SortStableFunc(err.Rows, func(a, b schema.RowError) int {
		return cmp.Compare(slices.Index(tableNames[:], a.Table), slices.Index(tableNames[:], b.Table))
	})
	return err
}

func (c *comparison) fault(table, id, format string, args ...any) {
	if c.faulty++; c.faulty <= schema.MaxRowErrors {
		c.faults = append(c.faults, schema.RowError{Table: table, ID: id, Message: fmt.Sprintf(format, args...)})
	}
}

// transformer checks an item, and empties it if it changes nothing.
func (c *comparison) transformer(item *Item) {
	row, count := item.Transformer, &c.result.Transformers
	old := c.directory.transformers.get(row.ID)
	t, _ := old.withImport(row)
	if limit := old.limitAfter(t.Limit); limit != t.Limit {
		c.overrule(schema.TableTransformers, t.ID, fmt.Sprintf("its limit is %g kW, as an operator set it", limit.KW()))
	}
	switch {
	case row.Status == grid.Removed:
		c.skip(count, schema.TableTransformers, t.ID, "it is retired")
		item.Transformer = nil
	case old == nil:
		if row.Blank.Has(grid.FeederCell | grid.KVACell) {
			c.fault(schema.TableTransformers, t.ID, "it is new, so it needs feeder and kva")
		}
		c.arriving[t.ID], item.isNewTransformer = true, true
		count.Added++
		c.adds(transformersTable, t.ID)
		c.doubtTransformer(row, &transformerRow{}, &t)
	case old.imported() == t:
		count.Unchanged++
		if c.doubtPhases(row, old, &t); old.givenAfter(row) == (given{old.rated(), old.given.phases}) {
			item.Transformer = nil
		}
	default:
		before := old.imported()
		count.Changed++
		item.restricts = t.Limit < old.Limit
		c.describe(schema.TableTransformers, t.ID, func() string { return transformerChanges(before, t).String() })
		c.doubtTransformer(row, old, &t)
		c.doubtPhases(row, old, &t)
	}
}

// homeAndDevices checks an item, and leaves in it only the rows that change anything.
func (c *comparison) homeAndDevices(item *Item) {
	home := c.directory.homes.get(item.HomeID)
	switch row := item.Home; {
	case row == nil:
	case home == nil && row.Status == grid.Removed:
		c.skip(&c.result.Homes, schema.TableHomes, row.ID, "it is removed, and was never enrolled")
		for _, device := range item.Devices {
			c.skip(&c.result.Devices, schema.TableDevices, device.ID, "its home is removed, and was never enrolled")
		}
		*item = Item{}
	case home == nil:
		c.newHome(row)
	default:
		c.knownHome(item, home)
	}
	var refits bool
	if item.Devices, refits = c.devices(item, home); home != nil && !home.unenrolled && (refits || item.Home != nil) {
		c.changedHomes++
	}
}

func (c *comparison) newHome(row *grid.HomeRow) {
	switch {
	case row.Blank.Has(grid.TransformerCell):
		c.fault(schema.TableHomes, row.ID, "it is new, so it needs transformer_id%s", c.likeHint(row.ID))
	case row.Blank.Has(grid.MedicalColumn):
		c.fault(schema.TableHomes, row.ID, "it is new, and the file has no column medical; add one, or use set homes.medical=no%s", c.likeHint(row.ID))
	default:
		c.checkTransformer(row)
	}
	c.result.Homes.Added++
	c.adds(homesTable, row.ID)
	c.doubtHome(&grid.Home{}, new(row.Over(nil)))
}

func (c *comparison) checkTransformer(row *grid.HomeRow) {
	if !c.hasTransformer(row) {
		c.fault(schema.TableHomes, row.ID, "transformer %q is neither enrolled nor in this import", row.Transformer)
	}
}

func (c *comparison) hasTransformer(row *grid.HomeRow) bool {
	return row.Blank.Has(grid.TransformerCell) || c.arriving[row.Transformer] || c.directory.transformers.get(row.Transformer) != nil
}

func (c *comparison) knownHome(item *Item, home *homeRow) {
	row, count := item.Home, &c.result.Homes
	if row.Status == grid.Removed && !c.hasTransformer(row) {
		// A closed account may name a transformer that is long gone, which is no reason to keep it enrolled.
		row = new(*row)
		row.Transformer, row.Blank, item.Home = "", row.Blank|grid.TransformerCell, row
	}
	c.checkTransformer(row)
	before := home.sources()
	stated := row.Over(&before.imported)
	after := before.withImport(stated)
	if len(after.imported.OptOuts) > maxOptOuts {
		c.fault(schema.TableHomes, row.ID, "imports have given it over %d opt-outs; import it once with none as its opt_out_from", maxOptOuts)
	}
	if standing := overruling(home, &after, row); len(standing) > 0 {
		c.overrule(schema.TableHomes, row.ID, strings.Join(standing, "; "))
	}
	redating := c.directory.redating(home, after.imported.Account, row, c.level)
	switch status := home.statusAfter(row); {
	case status == home.status() && after.imported.Equal(before.imported) && redating == nil:
		count.Unchanged++
		item.Home = nil
		return
	case row.Status == grid.Removed && !home.removed:
		count.Removed++
		item.restricts = true
	default:
		count.Changed++
		item.restricts = restricts(&before.imported, &after.imported)
	}
	if was := before.imported.Account; was != "" && was != after.imported.Account && row.AccountFrom == 0 {
		c.undated++
	}
	c.doubtHome(&before.imported, &after.imported)
	c.describe(schema.TableHomes, row.ID, func() string {
		changes := append(homeChanges(before.imported, after.imported), redating...)
		compare(&changes, "status", home.status(), home.statusAfter(row))
		return changes.String()
	})
}

// overruling lists the corrections that contradict a home's row in an import.
func overruling(home *homeRow, sources *homeSources, row *grid.HomeRow) (standing []string) {
	if home.unenrolled && !home.removedByImport && row.Status != grid.Removed {
		standing = append(standing, "it stays unenrolled until an operator enrols it")
	}
	if home.removedByImport && row.Status == 0 {
		standing = append(standing, "it stays removed unless its status is active")
	}
	if home.removed && !home.unenrolled && row.Status == grid.Removed {
		standing = append(standing, "it stays enrolled, as an operator has enrolled it again")
	}
	if sources.transformer != "" {
		standing = append(standing, "it stays behind "+sources.transformer+", where an operator moved it")
	}
	if sources.medical && !sources.imported.Medical {
		standing = append(standing, "it stays medically excluded by an operator")
	}
	if slices.ContainsFunc(row.OptOuts, sources.wasEnded) {
		standing = append(standing, "an operator has ended an opt-out that it lists")
	}
	return standing
}

func (c *comparison) overrule(table, id, standing string) {
	if c.result.Overruled++; c.result.Overruled <= maxRowChanges {
		c.result.OverruledRows = append(c.result.OverruledRows, schema.RowChange{Table: table, ID: id, Change: standing})
	}
}

func (c *comparison) skip(count *schema.Diff, table, id, why string) {
	c.skipped = append(c.skipped, hashOfRow(table, id))
	if count.Skipped++; len(c.result.SkippedRows) < maxRowChanges {
		c.result.SkippedRows = append(c.result.SkippedRows, schema.RowChange{Table: table, ID: id, Change: why})
	}
}

// describe lists a changed row, if it is among the first few.
func (c *comparison) describe(table, id string, change func() string) {
	if len(c.result.Changes) < maxRowChanges {
		c.result.Changes = append(c.result.Changes, schema.RowChange{Table: table, ID: id, Change: change()})
	}
}

func (c *comparison) adds(table int, id string) {
	if c.reviewing {
		c.added[table] = append(c.added[table], id)
	}
}
