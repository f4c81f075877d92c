package host

import (
	"testing"
	"time"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

func TestOnlyReadingsThatALaterRequestGaveAreLeftOut(t *testing.T) {
	const noon = protocol.Minute(30_000_000)
	reading := func(transformer string, end protocol.Millis) owner.Request {
		return owner.Request{Readings: []grid.MeterReading{{Transformer: transformer, End: noon.Start().Add(end), Interval: protocol.OneMinute}}}
	}
	meters := owner.Request{History: []grid.History{{Transformer: "t", Start: noon - 15, Interval: 15, Load: []protocol.Watts{1, 2}}}}
	devices := owner.Request{History: []grid.History{{Transformer: "t", Start: noon - 15, Interval: 15, Devices: []grid.DeviceHistory{{Power: []protocol.Watts{1}}}}}}
	for name, c := range map[string]struct {
		later, earlier owner.Request
		id             string
		late           bool
	}{
		"the same minute":             {reading("t", 0), reading("t", protocol.Second), "other", true},
		"the same request, retried":   {reading("t", 0), reading("t", 0), "later", false},
		"the minute before":           {reading("t", 0), reading("t", -58*protocol.Second), "other", false},
		"another transformer":         {reading("t", 0), reading("u", 0), "other", false},
		"the same history":            {meters, meters, "other", true},
		"devices' history":            {meters, devices, "other", false},
		"history behind live reading": {reading("t", 0), meters, "other", false},
	} {
		var taken takenReadings
		taken.sift(&c.later, sending{RequestID: "later"}, time.Hour)
		unused := taken.sift(&c.earlier, sending{RequestID: c.id, Age: 2 * time.Second}, time.Hour+time.Second)
		if left := len(c.earlier.Readings) + len(c.earlier.History); (len(unused) == 1) != c.late || (left == 0) != c.late {
			t.Errorf("%s: %d are left, and %v unused", name, left, unused)
		}
	}
}
