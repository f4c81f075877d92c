package control

import (
	"fmt"
	"strings"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// doubt is a reason for which an import needs confirming.
type doubt int

const (
	losesMedical doubt = iota
	losesRating
	implausible
	damagedID
	damagedAccount
	doubtKinds
)

// doubts counts an import's rows by doubt, and lists the first few of each.
type doubts struct {
	count [doubtKinds]int
	rows  [doubtKinds][]schema.RowError
}

func (d *doubts) add(kind doubt, table, id, format string, args ...any) {
	if d.count[kind]++; d.count[kind] <= schema.MaxRowErrors/int(doubtKinds) {
		d.rows[kind] = append(d.rows[kind], schema.RowError{Table: table, ID: id, Message: fmt.Sprintf(format, args...)})
	}
}

// unconfirmed says what needs confirming in an import to so many enrolled homes, or returns nil.
func (c *comparison) unconfirmed(enrolled int) *schema.NeedsConfirming {
	var needs schema.NeedsConfirming
	for kind, words := range [doubtKinds][2]string{
		losesMedical:   {"it removes %s", "medical flag"},
		losesRating:    {"it removes %s", "rating"},
		implausible:    {"it has %s", "implausible value"},
		damagedID:      {"it adds %s that may be enrolled under another spelling", "id"},
		damagedAccount: {"it has %s that a spreadsheet may have damaged", "account number"},
	} {
		if n := c.doubts.count[kind]; n > 0 {
			needs.Reasons = append(needs.Reasons, fmt.Sprintf(words[0], schema.Count(n, words[1])))
			needs.Rows = append(needs.Rows, c.doubts.rows[kind]...)
		}
	}
	// One home is an ordinary correction, however small the fleet.
	if c.changedHomes > max(1, enrolled/4) {
		needs.Reasons = append(needs.Reasons, fmt.Sprintf("it changes or removes %d of the %d enrolled homes, which is over a quarter", c.changedHomes, enrolled))
	}
	if needs.Reasons == nil {
		return nil
	}
	return &needs
}

// Past these, a value is more likely in the wrong unit or column than true. Only one that changes is doubted, so it is confirmed once.
const (
	// Pad-mounted units end at 2,500 kVA, and the smallest on a pole is 5,000 VA.
	largestNameplate protocol.Watts = 4_000_000
	// mostOverNameplate is above any winter rating, and leastOfNameplate below any derating.
	mostOverNameplate = 2
	leastOfNameplate  = 0.05
	// deepestFloor is far less than any indoor temperature, which is what a deeper one usually is.
	deepestFloor    protocol.CentiC    = 800
	largestStrips   protocol.Watts     = 40_000
	largestCapacity protocol.WattHours = 200_000
)

func implausibleLimit(limit, nameplate protocol.Watts) bool {
	return limit.KW() > mostOverNameplate*nameplate.KW() || limit.KW() < leastOfNameplate*nameplate.KW()
}

func (c *comparison) doubtTransformer(row *grid.TransformerRow, old *transformerRow, after *grid.Transformer) {
	before := old.imported()
	doubt := func(kind doubt, format string, args ...any) {
		c.doubts.add(kind, schema.TableTransformers, after.ID, format, args...)
	}
	limit, nameplate := after.Limit.KW(), after.Nameplate.KW()
	switch {
	case after.Limit == before.Limit && after.Nameplate == before.Nameplate:
	case after.Nameplate > largestNameplate && after.Nameplate != before.Nameplate:
		doubt(implausible, "kva gives it %g kW, far more than a service transformer; is it in VA?", nameplate)
	case implausibleLimit(after.Limit, after.Nameplate):
		doubt(implausible, "its limit_kw is %g on a nameplate of %g kW", limit, nameplate)
	case row.Blank.Has(grid.LimitCell) && after.Nameplate < before.Nameplate && after.Limit > after.Nameplate:
		doubt(implausible, "its nameplate falls to %g kW and it keeps a limit_kw of %g; give the new one, or none", nameplate, limit)
	case old.rated() && !after.Rated() && after.Limit != before.Limit && (row.Limit == 0 || before.Rated()):
		doubt(losesRating, "it loses its limit_kw of %g, and has its nameplate of %g kW", before.Limit.KW(), nameplate)
	case after.Nameplate < before.Nameplate && old.limitAfter(after.Limit) > max(after.Limit, after.Nameplate):
		doubt(implausible, "its nameplate falls to %g kW and it keeps an operator's limit of %g kW; derate it first", nameplate, old.Limit.KW())
	}
}

// doubtPhases doubts a row that may rate a bank by only some of its units.
func (c *comparison) doubtPhases(row *grid.TransformerRow, old *transformerRow, after *grid.Transformer) {
	had, has := strings.Fields(old.given.phases), strings.Fields(row.Phases)
	rates, grows := !row.Blank.Has(grid.KVACell) || row.Limit != 0, !row.Blank.Has(grid.KVACell) && after.Nameplate > old.Nameplate
	switch {
	case len(had) > 1 && (len(has) == 0 && grows || len(has) > 0 && len(has) < len(had) && rates):
		c.doubts.add(losesRating, schema.TableTransformers, row.ID, "it is a bank of phases %s, and would be rated without some of them; give a row for each", old.given.phases)
	case len(had) == 0 && len(has) > 0 && len(has) < 3 && grows:
		c.doubts.add(implausible, schema.TableTransformers, row.ID, "its nameplate rises to %g kW by phase %s alone; if it is a bank, give a row for each", after.Nameplate.KW(), row.Phases)
	}
}

func (c *comparison) doubtHome(before, after *grid.Home) {
	if before.Medical && !after.Medical {
		c.doubts.add(losesMedical, schema.TableHomes, after.ID, "it loses its medical flag")
	}
	if before.Account != "" && after.Account != "" && grid.DamagedCopy(after.Account, before.Account) {
		c.doubts.add(damagedAccount, schema.TableHomes, after.ID, "%q would be paid as a new account, but looks like a damaged copy of its %q", after.Account, before.Account)
	}
	if after.FloorBelow > deepestFloor && after.FloorBelow != before.FloorBelow {
		c.doubts.add(implausible, schema.TableHomes, after.ID, "floor_below_c lets it cool by %g °C; that is a distance below the setpoint, not a temperature", after.FloorBelow.C())
	}
}

func (c *comparison) doubtDevice(before, after *grid.Device) {
	doubt := func(column string, value any) {
		c.doubts.add(implausible, schema.TableDevices, after.ID, "%s is %s, far more than a home's %s has", column, cell(value), after.Kind)
	}
	switch {
	case after.Rated > after.Kind.Traits().Largest && (after.Rated != before.Rated || after.Kind != before.Kind):
		doubt("rated_kw", after.Rated)
	case after.Strips > largestStrips && after.Strips != before.Strips:
		doubt("strips_kw", after.Strips)
	case after.Capacity > largestCapacity && after.Capacity != before.Capacity:
		doubt("capacity_kwh", after.Capacity)
	}
}

// doubtReplacement compares a device with its earlier row, or with the one that it replaces. Strips that the ledger forgets still draw.
func (c *comparison) doubtReplacement(before, after *grid.Device) {
	if before.Strips > 0 && after.Strips == 0 {
		c.doubts.add(losesRating, schema.TableDevices, after.ID, "its home loses a strips_kw of %s", cell(before.Strips))
	}
}
