package record

import (
	"bytes"
	"slices"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/protocol"
)

// One shard of a fleet of 600,000 homes has about 1,000 transformers.
func BenchmarkASeasonsWear(b *testing.B) {
	const start, days = 20_000 * protocol.Horizon, 180
	var rows [][2][]byte
	for until := start + WearPeriod; until <= start+days*protocol.Horizon; until += WearPeriod {
		for first := int32(0); first < 1000; first += PageWidth {
			page := Page{Run: WearRuns + uint32(first/PageWidth), Until: until}
			for t := first; t < min(first+PageWidth, 1000); t++ {
				page.Wear = append(page.Wear, Wear{Transformer: t, Read: WearPeriod, Over: 15, LifeSeconds: 4000, Peak: 61_000, PeakAt: until - 60, Needed: 52_000, Quarters: 1<<24 - 1})
			}
			rows = append(rows, [2][]byte{page.appendKey(nil), wire.Append(nil, &page)})
		}
	}
	slices.SortFunc(rows, func(x, y [2][]byte) int { return bytes.Compare(x[0], y[0]) })
	scan := func(from, until []byte, visit func(key, value []byte) error) (err error) {
		i, _ := slices.BinarySearchFunc(rows, from, func(row [2][]byte, key []byte) int { return bytes.Compare(row[0], key) })
		for ; err == nil && i < len(rows) && bytes.Compare(rows[i][0], until) < 0; i++ {
			err = visit(rows[i][0], rows[i][1])
		}
		return err
	}
	for b.Loop() {
		var sum Wear
		if err := ReadWear(scan, start, start+days*protocol.Horizon, sum.Add); err != nil || sum.Read != 1000*days*protocol.Horizon {
			b.Fatalf("%+v: %v", sum, err)
		}
	}
}
