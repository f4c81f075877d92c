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

// A battery has given the same each evening. Only two like hours in a row, or its plain sight, show how it goes about that.
func TestABatteryFollowsItsHomeUnlessItShowsASetRate(t *testing.T) {
	for name, c := range map[string]struct {
		evening []protocol.Watts
		// meets is the load that it is then seen to meet, while a plan holds its home's heater.
		meets  protocol.Watts
		covers bool
	}{
		"spent within an hour":     {evening: []protocol.Watts{-3000}, covers: true},
		"spent in its second":      {evening: []protocol.Watts{-3500, -2500}, covers: true},
		"a set rate":               {evening: []protocol.Watts{-1000, -2000, -2000, -500}},
		"which a small load is in": {evening: []protocol.Watts{-2000, -2000}, meets: 900},
		"which a large one belies": {evening: []protocol.Watts{-2000, -2000}, meets: 4000, covers: true},
	} {
		s := newStreet(1)
		s.SetDevice(1, "T", grid.Device{ID: "B", Home: "H0", Kind: grid.Battery, Rated: 5000, Capacity: 20_000})
		history := s.history()
		row := grid.DeviceHistory{Device: "B", Power: make([]protocol.Watts, len(history.Load))}
		for hour := range row.Power {
			if i := (hour + int(history.Start-s.now.Minute())/60 + 24*30) % 24; i < len(c.evening) {
				row.Power[hour] = c.evening[i]
			}
		}
		history.Devices = append(history.Devices, row)
		s.learn(history)
		held := &protocol.Plan{Version: 1, Caps: protocol.Schedule{}.Then(s.now.Minute(), 0).Then(s.now.Minute()+60, protocol.Free)}
		for n := range protocol.WattHours(6) {
			s.now = s.now.Add(protocol.OneMinute)
			s.Observe(0, s.now, &protocol.Report{Sequence: uint64(n + 1), At: s.now, Mode: protocol.ModePlan, Indoor: 2000, Setpoint: 2100})
			s.Observe(1, s.now, &protocol.Report{Sequence: uint64(n + 1), At: s.now, Power: -c.meets, HomeLoad: c.meets, Supplied: n * protocol.WattHours(c.meets) / 60, Stored: 15_000})
			s.Tick(s.now, func(slot grid.Slot) *protocol.Plan { return map[grid.Slot]*protocol.Plan{0: held}[slot] })
		}
		if got := s.view().Batteries[0].Covers; got != c.covers {
			t.Errorf("%s: it covers its home: %t", name, got)
		}
	}
}
