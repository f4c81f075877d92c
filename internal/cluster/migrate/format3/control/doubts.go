package control

import (
	"fmt"

	"northmere.example/rebound/internal/cluster/migrate/format3/grid"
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

// largestRated is a home's electric draw. A furnace's is its blower's, and not its burner's.
var largestRated = map[grid.Kind]protocol.Watts{grid.HeatPump: 20_000, grid.Resistance: 50_000, grid.Furnace: 3000, grid.Battery: 50_000}

func implausibleLimit(limit, nameplate protocol.Watts) bool {
	return limit.KW() > mostOverNameplate*nameplate.KW() || limit.KW() < leastOfNameplate*nameplate.KW()
}

func (c *comparison) doubtTransformer(row *grid.TransformerRow, before, after *grid.Transformer) {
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
	case before.Rated() && !after.Rated():
		doubt(losesRating, "it loses its limit_kw of %g, and has its nameplate of %g kW", before.Limit.KW(), nameplate)
	}
}

func (c *comparison) doubtHome(before, after *grid.Home) {
	if before.Medical && !after.Medical {
		c.doubts.add(losesMedical, schema.TableHomes, after.ID, "it loses its medical flag")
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
	case after.Rated > largestRated[after.Kind] && (after.Rated != before.Rated || after.Kind != before.Kind):
		doubt("rated_kw", after.Rated)
	case after.Strips > largestStrips && after.Strips != before.Strips:
		doubt("strips_kw", after.Strips)
	case after.Capacity > largestCapacity && after.Capacity != before.Capacity:
		doubt("capacity_kwh", after.Capacity)
	}
}

// doubtReplacement compares a device with its earlier row, or with the one that it replaces. Strips that the ledger forgets still draw.
func (c *comparison) doubtReplacement(before, after *grid.Device) {
	if before.Kind == after.Kind && before.Strips > 0 && after.Strips == 0 {
		c.doubts.add(losesRating, schema.TableDevices, after.ID, "its home loses a strips_kw of %s", cell(before.Strips))
	}
}
