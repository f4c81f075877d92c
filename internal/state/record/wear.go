package record

import (
	"encoding/binary"
	"errors"
	"fmt"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/protocol"
)

// WearRuns is added to the Run of a page that has only Wear. Those lie together, so a season is read without its bookings.
const WearRuns = 1 << 31

// Wear is what one transformer has borne in some hours. The parts of a season add up.
type Wear struct {
	Transformer int32 `wire:"1"`
	// Read is the minutes that its meter covered, and Over those of them in quarter-hours over its limit.
	Read protocol.Minute `wire:"2"`
	Over protocol.Minute `wire:"3"`
	// LifeSeconds is how much of its rated life it used.
	LifeSeconds int64           `wire:"4"`
	Peak        protocol.Watts  `wire:"5"`
	PeakAt      protocol.Minute `wire:"6"`
	// Needed is the least nameplate that would have carried every quarter-hour in that weather, ageing no faster than rated.
	Needed protocol.Watts `wire:"7"`
}

// Add counts in other hours of the same transformer.
func (w *Wear) Add(more Wear) {
	if more.Peak > w.Peak || w.Read == 0 {
		w.Peak, w.PeakAt = more.Peak, more.PeakAt
	}
	w.Read, w.Over, w.LifeSeconds, w.Needed = w.Read+more.Read, w.Over+more.Over, w.LifeSeconds+more.LifeSeconds, max(w.Needed, more.Needed)
}

// ReadWear visits the wear of every period that ends after one minute, and no later than another.
func ReadWear(scan Scanner, from, until protocol.Minute, visit func(Wear)) (err error) {
	// A seek reads a block even where it finds nothing, so the days before the first page are passed over.
	day := until
	err = scan(appendDay(nil, pageTable, DayOf(from.Start())), appendDay(nil, pageTable, DayOf(until.Start())+1), func(key, _ []byte) error {
		for day = from; DayOf(day.Start()) < Day(binary.BigEndian.Uint16(key[1:])); {
			day = NextDay(day)
		}
		return errEnough
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	for ; err == nil && day < until; day = NextDay(day) {
		first, last := Page{Run: WearRuns, Until: day + 1}, Page{Run: ^uint32(0), Until: NextDay(day)}
		err = scan(first.appendKey(nil), last.appendKey(nil), func(key, value []byte) error {
			var page Page
			if err := wire.Decode(value, &page); err != nil {
				return fmt.Errorf("record row %x: %w", key, err)
			}
			for i := 0; i < len(page.Wear) && from < page.Until && page.Until <= until; i++ {
				visit(page.Wear[i])
			}
			return nil
		})
	}
	return err
}
