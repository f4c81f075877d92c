package control

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Sample returns feeders within a reach that have about so many homes in all, spread evenly through its regions. It is nil if that is all of them.
func (d *Directory) Sample(reach Reach, homes int) (sample schema.Scope) {
	feeders := slices.DeleteFunc(d.Summary().Feeders, func(f schema.Feeder) bool { return f.Homes == 0 || !reach.Covers(f.Name) })
	slices.SortStableFunc(feeders, func(a, b schema.Feeder) int { return cmp.Compare(a.Region, b.Region) })
	n := max(2, len(feeders)*homes/max(reach.Homes, 1))
	for i := 0; n < len(feeders) && i < n; i++ {
		sample = append(sample, feeders[(2*i+1)*len(feeders)/(2*n)].Name)
	}
	return sample
}

// LimitsBasis changes whenever a transformer's limit, a rating or an order to protect does.
func (s *State) LimitsBasis() uint32 {
	sum := crc32.NewIEEE()
	fmt.Fprint(sum, s.Directory.substations.rows, s.Directory.feeders.rows, s.protectionsOwed())
	for i := range s.Directory.transformers.rows {
		fmt.Fprintln(sum, s.Directory.transformers.rows[i].Limit)
	}
	return sum.Sum32()
}

// Climate is the weather of a reach.
type Climate []zoneWeight

type zoneWeight struct {
	grid.Weather
	homes int32
}

// Climate returns the zones in which a reach has homes.
func (s *State) Climate(reach Reach) (climate Climate) {
	homes := map[string]int32{}
	for i := range s.Directory.transformers.rows {
		if t := &s.Directory.transformers.rows[i]; t.homes > 0 && reach.Covers(t.Feeder) {
			homes[t.WeatherZone] += t.homes
		}
	}
	for _, name := range slices.Sorted(maps.Keys(homes)) {
		climate = append(climate, zoneWeight{cmp.Or(s.desired.zones.get(name), &zone{}).Weather, homes[name]})
	}
	return climate
}

// At returns the mean temperature that the homes have, or nil if some zone's forecast does not reach a minute.
func (c Climate) At(m protocol.Minute) *float64 {
	var sum, homes float64
	for _, z := range c {
		if !z.Covers(m, m) {
			return nil
		}
		outdoor, _ := z.At(m)
		sum, homes = sum+outdoor.C()*float64(z.homes), homes+float64(z.homes)
	}
	return new(sum / max(homes, 1))
}
