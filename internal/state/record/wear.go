package record

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/protocol"
)

// WearPeriod is how much of a transformer's wear is filed at a time.
const WearPeriod protocol.Minute = 6 * 60

// WearRuns is added to the Run of a page that has only Wear. Those lie together, so a season is read without its bookings.
const WearRuns = 1 << 31

// ImportedWear is the Run of a page with the Wear that a history gives. It is read first, so a meter's own readings prevail.
const ImportedWear = WearRuns - 1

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
	// Quarters has a bit for each quarter-hour of its period that was read. It means nothing in a sum of periods.
	Quarters uint32 `wire:"8"`

	// Protected is the minutes of Read in which an order covered it. ProtectedOver and ProtectedPeak are of those alone,
	// and FreeOverSeconds is the time over that was to be expected in them, had its homes had no plans.
	Protected       protocol.Minute `wire:"3700,since7"`
	ProtectedOver   protocol.Minute `wire:"3701,since7"`
	ProtectedPeak   protocol.Watts  `wire:"3702,since7"`
	FreeOverSeconds int64           `wire:"3703,since7"`
}

// PeriodEnd returns the minute after the period that it is of.
func (w *Wear) PeriodEnd() protocol.Minute { return w.PeakAt/WearPeriod*WearPeriod + WearPeriod }

// Add counts in other hours of the same transformer.
func (w *Wear) Add(more Wear) {
	if more.Peak > w.Peak || w.Read == 0 {
		w.Peak, w.PeakAt = more.Peak, more.PeakAt
	}
	w.Read, w.Over, w.LifeSeconds, w.Needed = w.Read+more.Read, w.Over+more.Over, w.LifeSeconds+more.LifeSeconds, max(w.Needed, more.Needed)
	w.Protected, w.ProtectedOver, w.FreeOverSeconds = w.Protected+more.Protected, w.ProtectedOver+more.ProtectedOver, w.FreeOverSeconds+more.FreeOverSeconds
	w.ProtectedPeak = max(w.ProtectedPeak, more.ProtectedPeak)
}

// period is what has been filed of one period, by transformer. No two parts of a transformer share a quarter-hour.
type period [][]Wear

// add takes in a part that was filed later. It replaces what others have of its quarter-hours.
func (p *period) add(w Wear) {
	*p = append(*p, make(period, max(0, int(w.Transformer)+1-len(*p)))...)
	kept := (*p)[w.Transformer][:0]
	for _, old := range (*p)[w.Transformer] {
		if old.drop(w.Quarters); old.Read > 0 {
			kept = append(kept, old)
		}
	}
	(*p)[w.Transformer] = append(kept, w)
}

// drop takes some quarter-hours out, as if all of its own were alike. So a history's hours of overload are filed apart from the rest.
func (w *Wear) drop(quarters uint32) {
	all, left := bits.OnesCount32(w.Quarters), bits.OnesCount32(w.Quarters&^quarters)
	if left == all {
		return
	}
	if w.Quarters &^= quarters; QuarterOf(w.PeakAt)&quarters != 0 {
		w.Peak, w.Needed = 0, 0
	}
	for _, minutes := range []*protocol.Minute{&w.Read, &w.Over, &w.Protected, &w.ProtectedOver} {
		*minutes = *minutes * protocol.Minute(left) / protocol.Minute(all)
	}
	w.LifeSeconds, w.FreeOverSeconds = w.LifeSeconds*int64(left)/int64(all), w.FreeOverSeconds*int64(left)/int64(all)
}

// Within narrows a filed part to the quarter-hours that begin in some minutes.
func (w Wear) Within(from, until protocol.Minute) Wear {
	var outside uint32
	for m := w.PeriodEnd() - WearPeriod; m < w.PeriodEnd(); m += 15 {
		if m < from || m >= until {
			outside |= QuarterOf(m)
		}
	}
	whole := w
	if w.drop(outside); w.Read == 0 {
		return Wear{Transformer: w.Transformer}
	}
	// Earlier releases filed a period as one part, which does not say when it was protected or over.
	if whole.ProtectedOver > 0 || whole.Protected > 0 && whole.Protected < whole.Read {
		return whole
	}
	w.ProtectedPeak = min(w.ProtectedPeak, w.Peak)
	return w
}

// QuarterOf returns the bit in Wear.Quarters for a minute.
func QuarterOf(m protocol.Minute) uint32 { return 1 << (m % WearPeriod / 15) }

// drain visits each part, and keeps the memory for another day.
func (p period) drain(visit func(Wear)) {
	for i, parts := range p {
		for _, w := range parts {
			visit(w)
		}
		p[i] = parts[:0]
	}
}

// ReadWear visits the wear of every period that ends after one minute, and no later than another. No quarter-hour counts twice.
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
	var periods [protocol.Horizon / WearPeriod]period
	for ; err == nil && day < until; day = NextDay(day) {
		first, last := Page{Run: ImportedWear, Until: day + 1}, Page{Run: ^uint32(0), Until: NextDay(day)}
		err = scan(first.appendKey(nil), last.appendKey(nil), func(key, value []byte) error {
			var page Page
			if err := wire.Decode(value, &page); err != nil {
				return fmt.Errorf("record row %x: %w", key, err)
			}
			for i := 0; i < len(page.Wear) && from < page.Until && page.Until <= until; i++ {
				periods[page.Until%protocol.Horizon/WearPeriod].add(page.Wear[i])
			}
			return nil
		})
		for _, p := range periods {
			p.drain(visit)
		}
	}
	return err
}
