package record

import (
	"encoding/binary"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/protocol"
)

// PageWidth is how many transformers share a Page. Alone, each would spend more on keys than on figures.
const PageWidth = 32

// Page is what has passed on some transformers, whose numbers are in one run of PageWidth, in part of one day.
// It has either their bookings, or their limits and meters.
type Page struct {
	// Run, Until and Index, the log entry's, are in the key.
	Run   uint32          `wire:"1"`
	Until protocol.Minute `wire:"2"`
	Index uint64          `wire:"-"`

	Windows []Window `wire:"3,columns,delta"`
	// Lost has the stretches in which something may have been booked, and no owner lived to file it.
	Lost   []Stretch `wire:"4,columns,delta"`
	Limits []Stretch `wire:"5,columns,delta"`
	// Meters has the mean of each quarter hour that was read.
	Meters []Stretch `wire:"6,columns,delta"`
	// Wear is in pages of its own. See WearRuns.
	Wear []Wear `wire:"980,columns,needs5"`
}

// Window is one booked minute of a ledger, as it stood when the minute began.
type Window struct {
	Transformer int32           `wire:"1"`
	Minute      protocol.Minute `wire:"2"`
	Limit       protocol.Watts  `wire:"3"`
	Other       protocol.Watts  `wire:"4"`
	Reserve     protocol.Watts  `wire:"5"`
	Allowance   protocol.Watts  `wire:"6"`
	Granted     protocol.Watts  `wire:"7"`
	// Meter is its reading, if Metered.
	Meter   protocol.Watts `wire:"8"`
	Metered bool           `wire:"9"`
}

// Stretch is a run of one transformer's minutes, with a figure that holds in all of them.
type Stretch struct {
	Transformer int32           `wire:"1"`
	From        protocol.Minute `wire:"2"`
	Until       protocol.Minute `wire:"3"`
	Watts       protocol.Watts  `wire:"4"`
	// Partial marks a mean that lacks a few of the minutes.
	Partial bool `wire:"5"`
}

// Day returns the day that the page lies in.
func (p *Page) Day() Day { return DayOf((p.Until - 1).Start()) }

func (p *Page) appendKey(key []byte) []byte {
	key = binary.BigEndian.AppendUint32(appendDay(key, pageTable, p.Day()), p.Run)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(key, uint32(p.Until)), p.Index)
}

// ReadPages joins what is filed of one transformer, from one minute until another. It may have some minutes on either side too.
func ReadPages(scan Scanner, transformer int32, from, until protocol.Minute) (joined Page, err error) {
	run := uint32(transformer / PageWidth)
	elsewhere := func(s Stretch) bool { return s.Transformer != transformer }
	visit := func(key, value []byte) error {
		var page Page
		if err := wire.Decode(value, &page); err != nil {
			return fmt.Errorf("record row %x: %w", key, err)
		}
		joined.Windows = append(joined.Windows, slices.DeleteFunc(page.Windows, func(w Window) bool { return w.Transformer != transformer })...)
		joined.Lost = append(joined.Lost, slices.DeleteFunc(page.Lost, elsewhere)...)
		joined.Limits = append(joined.Limits, slices.DeleteFunc(page.Limits, elsewhere)...)
		joined.Meters = append(joined.Meters, slices.DeleteFunc(page.Meters, elsewhere)...)
		return nil
	}
	for ; err == nil && from < until; from = NextDay(from) {
		first, last := Page{Run: run, Until: from + 1}, Page{Run: run, Until: NextDay(from), Index: ^uint64(0)}
		err = scan(first.appendKey(nil), last.appendKey(nil), visit)
	}
	return joined, err
}

// NextDay returns the first minute of the Day after m's.
func NextDay(m protocol.Minute) protocol.Minute { return (m/protocol.Horizon + 1) * protocol.Horizon }
