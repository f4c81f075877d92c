package settle

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"northmere.example/rebound/protocol"
)

// TestTheManualsExampleIsWhatTheBookGives plays the readings in docs/settlement.md, and compares every row that it works out from them.
func TestTheManualsExampleIsWhatTheBookGives(t *testing.T) {
	page, err := os.ReadFile("../../../docs/settlement.md")
	if err != nil {
		t.Fatal(err)
	}
	find := func(pattern string, want int) [][]string {
		found := regexp.MustCompile(pattern).FindAllStringSubmatch(string(page), -1)
		if len(found) != want {
			t.Fatalf("the manual has %d lines like %s, and not %d", len(found), pattern, want)
		}
		return found
	}
	number := func(text string) float64 {
		value, err := strconv.ParseFloat(strings.ReplaceAll(text, ",", ""), 64)
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
	h, drawn := newHomes(), make([]protocol.Watts, 4)
	for i, promise := range find(`[Ee]vent \d is promised ([\d.]+) kW`, 2) {
		event := Event{ID: protocol.EventID(i + 1), Feeder: "F", Start: start, End: end, Admitted: protocol.WattsOf(number(promise[1]))}
		if i == 1 {
			event.Only = []string{"T1"}
		}
		h.book.SetEvent(event)
	}
	for i, home := range find(`\| H\d \| (1|1 and 2) \| ([\d.]+) kW \| ([\d,]+) \| ([\d,]+) \|`, 4) {
		if (home[1] != "1") != (h.samples[i].Transformer == "T1") {
			t.Fatalf("H%d is not on the rolls of %s", i, home[1])
		}
		h.samples[i].Normal, h.drawn[i], drawn[i] = float32(1000*number(home[2])), number(home[3]), protocol.Watts(number(home[4])-number(home[3]))
	}
	h.draw = func(home int, _ protocol.Watts) protocol.Watts {
		if h.now < start || h.now >= end {
			return 0
		}
		return drawn[home]
	}
	h.runUntil(end + Recovery + 1)
	rows := h.settlements()
	for i, want := range find(`\| H\d( \| -?\d\.\d\d){5} \|`, 4) {
		r := rows[i]
		got := fmt.Sprintf("| %s | %.2f | %.2f | %.2f | %.2f | %.2f |", r.Home, r.BaselineKWh, r.ActualKWh, r.OtherEventsKWh, r.PooledKWh, r.ReductionKWh)
		if got != want[0] || r.UnearnedKWh != 0 || !r.Final {
			t.Errorf("the manual has\n%s\nand the book\n%s\nin %+v", want[0], got, r)
		}
	}
}
