package forecast

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Each battery covered its home from 17:00, and was spent before 19:00. Tonight's is fuller, and the street's meter is net of panels.
func TestABatteryThatSoonRanOutIsForecastToCoverItsWholeHome(t *testing.T) {
	const homes, household = 10, 1000
	s := newStreet(homes)
	s.other = 100 * homes
	history := s.history()
	for i := range homes {
		row := grid.DeviceHistory{Device: fmt.Sprint("B", i), Power: make([]protocol.Watts, len(history.Load))}
		s.SetDevice(grid.Slot(homes+i), "T", grid.Device{ID: row.Device, Home: fmt.Sprint("H", i), Kind: grid.Battery, Rated: 8000, Capacity: 20_000})
		for hour := 17; hour < len(row.Power); hour += 24 {
			cooking := protocol.Watts(400 * (hour/24%3 - 1))
			row.Power[hour], row.Power[hour+1] = -household-cooking-history.Devices[i].Power[hour], -300
			history.Load[hour], history.Load[hour+1] = history.Load[hour]+row.Power[hour], history.Load[hour+1]+row.Power[hour+1]
		}
		history.Devices = append(history.Devices, row)
	}
	s.learn(history)
	for i := range homes {
		s.Observe(grid.Slot(homes+i), s.now, &protocol.Report{Sequence: 1, At: s.now, Stored: 20_000, Reserve: 2000})
	}
	s.run(1)
	for _, when := range []string{"at first", "after a hand-over"} {
		var supply, want float64
		for i, b := range s.view().Batteries {
			supply, want = supply+float64(b.Supply(dawn+18*60+30)), want+household+s.normal(&s.homes[i])
		}
		near(t, "supply at 18:30, "+when, supply/want, 1, 0.05)
		saved := s.Save("F")
		s.section("F").sectionMemory = sectionMemory{}
		if err := s.Restore(saved); err != nil {
			t.Fatal(err)
		}
	}
}
