package settle

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// read gives a meter's readings of one length, from the cut's start.
func (h *homes) read(meter grid.HouseReadings, loads ...protocol.Watts) {
	var readings []intake.Interval
	for i, load := range loads {
		from := start + meter.Interval*protocol.Minute(i)
		readings = append(readings, intake.Interval{From: from, Until: from + meter.Interval, Load: load})
	}
	h.book.TakeHouseMeter("F", &meter, slices.Values(readings))
}

func TestIntervalsOutlastSilenceAndTheArchive(t *testing.T) {
	h := newHomes()
	h.runUntil(end - 20)
	h.silent = true
	h.runUntil(end + 60)
	h.book.Intervals(1, h.held) // asking leaves no trace
	h.silent = false
	h.read(grid.HouseReadings{Meter: "m", Home: "H0", Interval: 30}, 800, 400)
	h.read(grid.HouseReadings{Meter: "m", Home: "H0", Interval: 30, Exported: true}, -200)
	h.read(grid.HouseReadings{Meter: "H1", Home: "H1", Interval: 5}, 300, 600, 900, 100)
	h.read(grid.HouseReadings{Meter: "n", Home: "a neighbour", Interval: 15}, 500)
	h.runUntil(end + Recovery + 1)
	archive, err := Open(h.book.Archive(1, "F"))
	if err != nil {
		t.Fatal(err)
	}
	homes := archive.Intervals(1, nil)
	if len(homes) != 4 {
		t.Fatalf("%d homes have intervals", len(homes))
	}
	for i, meter := range [][]int32{{Unread, 150, 150, 100, 100, Unread}, {Unread, 150, Unread, Unread, Unread, Unread}, nil} {
		home := homes[i]
		if home.From != start-Quarter || len(home.Devices) != 53 || !slices.Equal(home.Meter[:len(meter)], meter) || home.RestsOn != schema.RestsOnDevice {
			t.Fatalf("%+v, and its meter should begin %v", home, meter)
		}
		for q, want := range []int32{0, 0, 0, 0, 250, 750, 750, 250} {
			near(t, "a quarter hour's kWh", float64(home.Devices[q+1]-want)/100, 0)
		}
	}
}

func TestRowsWaitForHouseMetersOnlyIfTheyNeedThemAndThoseAreComing(t *testing.T) {
	for name, c := range map[string]struct {
		figures forecast.Figures
		read    protocol.Minute
		waits   bool
	}{
		"measured":             {forecast.Measured, start - 60, false},
		"no meters":            {forecast.Unmeasured, 0, false},
		"meters that stopped":  {forecast.Unmeasured, start - 3*protocol.Horizon, false},
		"meters that are in":   {forecast.Unmeasured, end + beside, false},
		"meters yet to arrive": {forecast.Unmeasured, start - 60, true},
	} {
		h := newHomes()
		h.samples[0].Figures, h.samples[0].HousesRead = c.figures, c.read
		h.runUntil(end + Recovery + 2)
		if h.settlements()[0].Final == c.waits {
			t.Errorf("%s: it waits: %t", name, !c.waits)
		}
		if h.runUntil(end + Recovery + MeterPatience + 2); !h.settlements()[0].Final {
			t.Errorf("%s: it waits for ever", name)
		}
	}
}
