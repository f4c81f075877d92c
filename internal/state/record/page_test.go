package record_test

import (
	"testing"

	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

// bookedDays files some days, from day 1, in which every minute of two runs of transformers is booked.
func bookedDays(days protocol.Minute) *store {
	rows := &store{rows: map[string][]byte{}}
	for until := protocol.Horizon + 5; until <= (1+days)*protocol.Horizon; until += 5 {
		pages := []record.Page{{Run: 0, Until: until}, {Run: 1, Until: until}}
		for t := range int32(2 * record.PageWidth) {
			for m := until - 5; m < until; m++ {
				page := &pages[t/record.PageWidth]
				page.Windows = append(page.Windows, record.Window{Transformer: t, Minute: m, Limit: 49_000, Granted: protocol.Watts(m) + protocol.Watts(t)})
			}
		}
		(&record.Writes{Pages: pages}).WriteTo(rows)
	}
	return rows
}

func TestPagesGiveOneTransformersMinutesAcrossMidnight(t *testing.T) {
	const transformer, from, until = record.PageWidth + 1, 2*protocol.Horizon - 10, 2*protocol.Horizon + 10
	page, err := record.ReadPages(bookedDays(2).scan, transformer, from, until)
	if err != nil || len(page.Windows) < int(until-from) {
		t.Fatalf("got %d minutes, and %v", len(page.Windows), err)
	}
	for i, w := range page.Windows {
		if m := from + protocol.Minute(i); w.Minute != m || w.Granted != protocol.Watts(m)+transformer {
			t.Fatalf("minute %d is %+v", m, w)
		}
	}
}

func BenchmarkReadingABookedDay(b *testing.B) {
	rows := bookedDays(1)
	for b.Loop() {
		if _, err := record.ReadPages(rows.scan, 0, protocol.Horizon, 2*protocol.Horizon); err != nil {
			b.Fatal(err)
		}
	}
}
