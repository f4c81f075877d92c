package host

import (
	"reflect"
	"testing"
	"time"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

func TestALateHistoryLosesOnlyTheValuesThatALaterOneGave(t *testing.T) {
	const start, none = protocol.Minute(30_000_000), grid.Missing
	type watts = []protocol.Watts
	type degrees = []protocol.CentiC
	whole := func() grid.History {
		return grid.History{Transformer: "t", Start: start, Interval: 60, Load: watts{1, 2, 3, 4}, Readings: []int32{2, 2, 2, 2}, Devices: []grid.DeviceHistory{
			{Device: "a", Power: watts{1, 2, 3, 4}, Indoor: degrees{5, 6, 7, 8}}, {Device: "b", Power: watts{1, 2, 3, 4}},
		}}
	}
	for name, c := range map[string]struct {
		later   grid.History
		lose    func(*grid.History)
		counted int
	}{
		"an hour of the meter": {grid.History{Start: start + 60, Interval: 60, Load: watts{9}}, func(h *grid.History) { h.Load[1] = none }, 2},
		"hours with a gap":     {grid.History{Start: start, Interval: 60, Load: watts{9, none, none, 9}}, func(h *grid.History) { h.Load[0], h.Load[3] = none, none }, 4},
		"a finer interval":     {grid.History{Start: start + 120, Interval: 30, Load: watts{9, 9}}, func(h *grid.History) { h.Load[2] = none }, 2},
		"another device":       {grid.History{Start: start, Interval: 60, Devices: []grid.DeviceHistory{{Device: "c", Power: watts{9, 9, 9, 9}}}}, func(*grid.History) {}, 0},
		"an hour of a device": {
			grid.History{Start: start, Interval: 60, Devices: []grid.DeviceHistory{{Device: "a", Power: watts{9}, Indoor: degrees{9}}}},
			func(h *grid.History) { h.Devices[0].Power[0], h.Devices[0].Indoor[0] = none, none }, 1,
		},
		"a temperature alone": {
			grid.History{Start: start, Interval: 60, Devices: []grid.DeviceHistory{{Device: "a", Indoor: degrees{none, 9}}}},
			func(h *grid.History) { h.Devices[0].Indoor[1] = none }, 1,
		},
	} {
		var taken takenReadings
		c.later.Transformer = "t"
		taken.sift(&owner.Request{History: []grid.History{c.later}}, sending{RequestID: "later"}, time.Hour)
		given, want, counted := []grid.History{whole()}, whole(), 0
		c.lose(&want)
		want.Overtaken = c.later.Load != nil
		request := owner.Request{History: given}
		listed, _ := taken.sift(&request, sending{RequestID: "earlier", Age: time.Minute}, time.Hour+time.Second)
		for _, unused := range listed {
			counted += unused.Readings
		}
		if !reflect.DeepEqual(request.History, []grid.History{want}) || counted != c.counted {
			t.Errorf("%s: %v is left, and %d were counted; want %v and %d", name, request.History, counted, want, c.counted)
		}
		if !reflect.DeepEqual(given[0], whole()) {
			t.Errorf("%s: the caller's history, which a retry sends again, became %v", name, given[0])
		}
	}
}
