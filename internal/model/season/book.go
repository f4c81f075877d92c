package season

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"northmere.example/rebound/internal/base/wire"
)

// A season has tens of millions of settlement rows, and each takes microseconds to work out from the shards' archives.
// So an event is closed once: its final rows are copied to a book, of about four bytes a home. See journal/paying-for-a-season.md.

// PageRows is how many homes, or lines of a statement, share a page.
const PageRows = 4096

// Digest identifies some pages by their content.
type Digest [16]byte

// DigestOf returns that of a heading and pages.
func DigestOf(heading string, pages [][]byte) Digest {
	sum := sha256.New()
	for _, page := range append([][]byte{[]byte(heading)}, pages...) {
		sum.Write(binary.BigEndian.AppendUint32(nil, uint32(len(page))))
		sum.Write(page)
	}
	return Digest(sum.Sum(nil))
}

// Row is what one home gave in one event.
type Row struct {
	// Home is its position in the directory, which never changes.
	Home     int32 `wire:"1"`
	Wh       int32 `wire:"2"`
	Overrode bool  `wire:"3"`
	// LeftOut says that it was in the holdout, and is paid the mean of its stratum.
	LeftOut bool `wire:"3400,since7"`
}

// Page holds the rows of the homes in one run of PageRows positions, in order.
type Page struct {
	Rows []Row `wire:"1,columns,delta"`
}

// PageOf returns which page of a book has a home. The first is its Spread.
func PageOf(home int32) int { return 1 + int(home)/PageRows }

// Spread counts a book's rows by their energy. It prices the event at any rate without reading them.
type Spread struct {
	Bins []bin `wire:"1,columns,delta"`
}

type bin struct {
	wh   int32 `wire:"1"`
	rows int32 `wire:"2"`
}

// Pay returns the sum of what the rows earn.
func (s *Spread) Pay(rate Rate) (amount Money) {
	for _, b := range s.Bins {
		amount += Money(b.rows) * rate.Pay(b.wh)
	}
	return amount
}

// Sum adds up some rows.
type Sum struct {
	Rows      int64 `wire:"1"`
	Overrides int64 `wire:"2"`
	Wh        int64 `wire:"3"`
	Amount    Money `wire:"4"`
	// PaidWh leaves out the rows that are negative.
	PaidWh int64 `wire:"5"`
	// Holdouts counts the rows that were left out, and HoldoutWh is their part of PaidWh.
	Holdouts  int64 `wire:"3400,since7"`
	HoldoutWh int64 `wire:"3401,since7"`
}

// Count adds a row, with what it earns.
func (s *Sum) Count(row Row, amount Money) {
	s.Rows, s.Wh, s.Amount = s.Rows+1, s.Wh+int64(row.Wh), s.Amount+amount
	if s.PaidWh += int64(max(0, row.Wh)); row.Overrode {
		s.Overrides++
	}
	if row.LeftOut {
		s.Holdouts, s.HoldoutWh = s.Holdouts+1, s.HoldoutWh+int64(row.Wh)
	}
}

// Add adds another sum.
func (s *Sum) Add(other Sum) {
	*s = Sum{s.Rows + other.Rows, s.Overrides + other.Overrides, s.Wh + other.Wh, s.Amount + other.Amount, s.PaidWh + other.PaidWh,
		s.Holdouts + other.Holdouts, s.HoldoutWh + other.HoldoutWh}
}

// KWh returns the energy.
func (s Sum) KWh() float64 { return float64(s.Wh) / 1000 }

// PaidKWh returns the energy that earns the rate.
func (s Sum) PaidKWh() float64 { return float64(s.PaidWh) / 1000 }

// HoldoutKWh returns the part of that which homes are paid for having been left out.
func (s Sum) HoldoutKWh() float64 { return float64(s.HoldoutWh) / 1000 }

// Bind returns the pages of the book of some rows, which it sorts, and their sum with no amount.
func Bind(rows []Row) (pages [][]byte, sum Sum) {
	slices.SortFunc(rows, func(a, b Row) int { return cmp.Compare(a.Home, b.Home) })
	counts := map[int32]int32{}
	for _, row := range rows {
		counts[row.Wh]++
		sum.Count(row, 0)
	}
	var spread Spread
	for _, wh := range slices.Sorted(maps.Keys(counts)) {
		spread.Bins = append(spread.Bins, bin{wh, counts[wh]})
	}
	for pages = [][]byte{wire.Append(nil, &spread)}; len(rows) > 0; {
		n, _ := slices.BinarySearchFunc(rows, len(pages)+1, func(row Row, page int) int { return cmp.Compare(PageOf(row.Home), page) })
		pages, rows = append(pages, wire.Append(nil, &Page{rows[:n]})), rows[n:]
	}
	return pages, sum
}
