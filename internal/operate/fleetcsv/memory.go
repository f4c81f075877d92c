package fleetcsv

// nameCost is about what an id costs to hold, with its row or its series. That is many times its line in the file.
const nameCost = 256

// NamesCost returns the bytes that the ids read so far take.
func (r *Reader) NamesCost() int64 {
	names := len(r.meters.samples) + len(r.devices.samples) + len(r.weather.samples)
	for _, ids := range r.lines {
		names += len(ids)
	}
	return int64(names) * nameCost
}
