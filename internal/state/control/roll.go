package control

import (
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// ListHomes returns the next few known homes from a position, and the position after them. Rows keep their positions.
func (d *Directory) ListHomes(from int) (homes []schema.HomeRow, next int) {
	next = min(from+SliceRows, len(d.homes.rows))
	for i := from; i < next; i++ {
		h := &d.homes.rows[i]
		sources := h.sources()
		imported, inForce := sources.imported, sources.inForce()
		row := schema.HomeRow{
			ID: h.ID, Account: imported.Account, Transformer: imported.Transformer, Medical: imported.Medical, FloorBelowC: imported.FloorBelow.C(), Status: h.status(),
			InForce: schema.HomeInForce{Enrolled: !h.unenrolled, Transformer: inForce.Transformer, Medical: inForce.Medical},
		}
		for _, span := range imported.OptOuts {
			row.OptOuts = append(row.OptOuts, schema.OptOut{From: span.From.Start().Time(), Until: span.Until.Start().Time()})
		}
		homes = append(homes, row)
	}
	return homes, next
}

// ListDevices is ListHomes for devices.
func (d *Directory) ListDevices(from int) (devices []schema.DeviceRow, next int) {
	kwh := func(energy protocol.WattHours) float64 { return float64(energy) / 1000 }
	next = min(from+SliceRows, len(d.devices.rows))
	for i := from; i < next; i++ {
		v := &d.devices.rows[i].Device
		row := schema.DeviceRow{
			ID: v.ID, Home: v.Home, Kind: v.Kind.String(), RatedKW: v.Rated.KW(), StripsKW: v.Strips.KW(),
			MinRunS: v.MinRun.Duration().Seconds(), MinRestS: v.MinRest.Duration().Seconds(),
			CapacityKWh: kwh(v.Capacity), ReserveKWh: kwh(v.Reserve), RoundTripPct: int(v.RoundTripPct), MayExport: v.MayExport,
			Status: schema.StatusRemoved,
		}
		if d.homes.get(v.Home).has(v.ID) {
			row.Status = schema.StatusActive
		}
		devices = append(devices, row)
	}
	return devices, next
}

// TransformerIDs is ListHomes for the ids of transformers.
func (d *Directory) TransformerIDs(from int) (ids []string, next int) {
	for next = from; next < min(from+SliceRows, len(d.transformers.rows)); next++ {
		ids = append(ids, d.transformers.rows[next].ID)
	}
	return ids, next
}
