package fleetcsv

import "slices"

// What things cost to hold, in bytes.
const (
	// nameCost is for an id, with its row or its series. That is many times its line in the file.
	nameCost = 256
	// A reading is packed, but for those of the one series that is being put in order, and those of weather.
	packedCost, unpackedCost = 8, 40
)

// Cost returns about how many bytes it takes to hold and check what has been read from files of some size.
func (r *Reader) Cost(size int64) int64 {
	var names, packed, unpacked int64
	for _, ids := range r.lines {
		names += int64(len(ids))
	}
	for _, all := range []*series{r.meters, r.devices, r.weather, r.houses.series} {
		names, packed, unpacked = names+int64(len(all.samples)), packed+int64(all.rows), max(unpacked, int64(all.longest))
	}
	cost := names*nameCost + packed*packedCost + (unpacked+int64(r.weather.rows))*unpackedCost
	if slices.ContainsFunc(FleetTables, func(table string) bool { return r.read[table] }) {
		return max(cost, size) // their text is kept
	}
	return cost
}
