package host

import (
	"fmt"
	"slices"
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
	quarter := owner.Request{History: []grid.History{{Transformer: "t", Start: noon - 15, Interval: 15, Load: []protocol.Watts{1}}}}
	devices := owner.Request{History: []grid.History{{Transformer: "t", Start: noon - 15, Interval: 15, Devices: []grid.DeviceHistory{{Power: []protocol.Watts{1}}}}}}
	for name, c := range map[string]struct {
		later, earlier owner.Request
		id             string
		late           bool
	}{
		"the same minute":           {reading("t", 0), reading("t", protocol.Second), "other", true},
		"the same request, retried": {reading("t", 0), reading("t", 0), "later", false},
		"the minute before":         {reading("t", 0), reading("t", -58*protocol.Second), "other", false},
		"another transformer":       {reading("t", 0), reading("u", 0), "other", false},
		"the same history":          {meters, meters, "other", true},
		"devices' history":          {meters, devices, "other", false},
		"history before a reading":  {reading("t", 16*protocol.OneMinute), meters, "other", false},
		"history behind a reading":  {reading("t", 0), quarter, "other", true},
		"a reading behind history":  {quarter, reading("t", 0), "other", true},
	} {
		var taken takenReadings
		taken.sift(&c.later, sending{RequestID: "later"}, time.Hour)
		unused, _ := taken.sift(&c.earlier, sending{RequestID: c.id, Age: 2 * time.Second}, time.Hour+time.Second)
		if left := len(c.earlier.Readings) + len(c.earlier.History); (len(unused) == 1) != c.late || (left == 0) != c.late {
			t.Errorf("%s: %d are left, and %v unused", name, left, unused)
		}
	}
}

func TestALateBatchUndoesNoCorrectionHoweverManyThereWere(t *testing.T) {
	const noon, minutes = protocol.Minute(30_000_000), 300
	var taken takenReadings
	var batch owner.Request
	for i := range minutes {
		reading := grid.MeterReading{Transformer: "t", End: (noon + protocol.Minute(i)).Start(), Interval: protocol.OneMinute}
		batch.Readings = append(batch.Readings, reading)
		if i%3 != 0 {
			taken.sift(&owner.Request{Readings: []grid.MeterReading{reading}}, sending{RequestID: fmt.Sprint(i)}, time.Hour+time.Duration(i)*time.Second)
		}
	}
	taken.sift(&batch, sending{RequestID: "batch", Age: (minutes + 1) * time.Second}, time.Hour+minutes*time.Second)
	if len(batch.Readings) != minutes/3 || slices.ContainsFunc(batch.Readings, func(r grid.MeterReading) bool { return (r.End.Minute()-noon)%3 != 0 }) {
		t.Errorf("%d readings are left, want the %d that were not corrected", len(batch.Readings), minutes/3)
	}
}
