package forecast

import (
	"fmt"
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// extract copies some of a history's devices, without its meter. change gives each hour's draw, or grid.Missing.
func extract(h *grid.History, from, until int, change func(hour int, draw protocol.Watts) protocol.Watts) *grid.History {
	part := &grid.History{Transformer: h.Transformer, Start: h.Start, Interval: h.Interval}
	for _, d := range h.Devices[from:until] {
		d.Power = slices.Clone(d.Power)
		for hour, draw := range d.Power {
			d.Power[hour] = change(hour, draw)
		}
		part.Devices = append(part.Devices, d)
	}
	return part
}

func TestAHistoryTeachesTheSameInWhateverPartsItComes(t *testing.T) {
	same := func(_ int, draw protocol.Watts) protocol.Watts { return draw }
	quarter := func(_ int, draw protocol.Watts) protocol.Watts { return draw / 4 }
	only := func(wanted func(hour int) bool, percent protocol.Watts) func(int, protocol.Watts) protocol.Watts {
		return func(hour int, draw protocol.Watts) protocol.Watts {
			if wanted(hour) {
				return draw * percent / 100
			}
			return grid.Missing
		}
	}
	type parts = []*grid.History
	meter := func(h *grid.History) *grid.History {
		return &grid.History{Transformer: h.Transformer, Start: h.Start, Interval: h.Interval, Load: h.Load}
	}
	for name, split := range map[string]func(h *grid.History) parts{
		"one device again":        func(h *grid.History) parts { return parts{h, extract(h, 0, 1, same)} },
		"two vendors":             func(h *grid.History) parts { return parts{meter(h), extract(h, 0, 10, same), extract(h, 10, 20, same)} },
		"two vendors, meter last": func(h *grid.History) parts { return parts{extract(h, 0, 5, same), extract(h, 5, 20, same), meter(h)} },
		"vendors that overlap":    func(h *grid.History) parts { return parts{meter(h), extract(h, 0, 12, same), extract(h, 8, 20, same)} },
		"one vendor corrected": func(h *grid.History) parts {
			return parts{meter(h), extract(h, 0, 10, quarter), extract(h, 10, 20, same), extract(h, 0, 10, same)}
		},
		"hours repeated, then corrected": func(h *grid.History) parts {
			wrong := extract(h, 0, 10, quarter)
			repeat := extract(wrong, 0, 10, only(func(hour int) bool { return hour%hoursPerDay < 2 }, 100))
			return parts{meter(h), wrong, extract(h, 10, 20, same), repeat, extract(h, 0, 10, same)}
		},
		"the meter with a small vendor": func(h *grid.History) parts {
			first := extract(h, 0, 4, same)
			first.Load = h.Load
			return parts{first, extract(h, 4, 20, same)}
		},
		"the first hour last": func(h *grid.History) parts {
			return parts{meter(h), extract(h, 0, 20, only(func(hour int) bool { return hour > 0 }, 100)), extract(h, 0, 20, only(func(hour int) bool { return hour == 0 }, 100))}
		},
		"four hours corrected, days apart": func(h *grid.History) parts {
			return parts{h, extract(h, 0, 20, only(func(hour int) bool { return hour%100 < 2 }, 90))}
		},
	} {
		whole, s := newStreet(20), newStreet(20)
		whole.learn(whole.history())
		for _, part := range split(s.history()) {
			s.learn(part)
			s.handOver(t)
		}
		for _, block := range []int{10, 40, 70} {
			near(t, name+": other load", float64(s.view().Other[block]), float64(whole.view().Other[block]), 400)
		}
		for slot := range s.homes {
			got, want := s.devices[slot].upkeep, whole.devices[slot].upkeep
			near(t, name+": the hours that a house was learned from", float64(got.hours), float64(want.hours), 5)
		}
		got, _ := s.errors()
		want, _ := whole.errors()
		near(t, name+": the error in normal draws", got, want, 0.02)
	}
}

func TestAnOvertakenHistoryLeavesTheVerdictToTheLaterOne(t *testing.T) {
	s := newStreet(20)
	right := s.history()
	wrong := grid.History{Transformer: "T", Start: right.Start, Interval: right.Interval}
	for _, load := range right.Load {
		wrong.Load = append(wrong.Load, -load)
	}
	for _, c := range []struct {
		later, earlier grid.History
		reason         string
	}{{*right, wrong, ""}, {wrong, *right, "reversed"}} {
		s.learn(&c.later)
		c.earlier.Overtaken = true
		s.learn(&c.earlier)
		if got := s.doubt(schema.SourceHistory).Reason; got != c.reason {
			t.Errorf("the history is doubted as %q, want %q", got, c.reason)
		}
	}
}

// Heaters move together as the weather changes, so the meter moves more than some of them do.
func TestAMetersScaleIsJudgedByTheShareOfDevicesThatIsGiven(t *testing.T) {
	s := newStreet(20)
	h := s.history()
	for i := range h.Devices {
		h.Devices[i].Power = h.Devices[0].Power
	}
	for hour, draw := range h.Devices[0].Power {
		h.Load[hour] = protocol.Watts(s.other) + 20*draw
	}
	h.Devices = h.Devices[:5]
	if unused := s.LearnHistory(s.now, []grid.History{*h}, nil).List; len(unused) > 0 {
		t.Errorf("%+v", unused)
	}
}

func TestPartsOfAHistoryAddUpAcrossAChangeOfRatings(t *testing.T) {
	same := func(_ int, draw protocol.Watts) protocol.Watts { return draw }
	for rated, split := range map[protocol.Watts][2]int{heaterWatts * 3 / 2: {20, 6}, heaterWatts * 9 / 10: {10, 10}} {
		s := newStreet(20)
		h := s.history()
		first := extract(h, 0, split[0], same)
		first.Load = h.Load
		s.learn(first)
		for i := range s.homes {
			s.SetDevice(grid.Slot(i), "T", grid.Device{ID: fmt.Sprint("D", i), Home: fmt.Sprint("H", i), Kind: grid.Resistance, Rated: rated})
		}
		s.learn(extract(h, split[1], 20, same))
		near(t, fmt.Sprint("other load, with ratings of ", rated), float64(s.view().Other[40]), s.other, 400)
	}
}

func TestAVendorsFilesLeaveHoursThatWereLearnedLive(t *testing.T) {
	s := settledStreet()
	s.run(5 * 60)
	kept := &s.transformers["T"].kept
	start := kept.until - 3*60
	before := slices.Clone(kept.hours)
	for _, draw := range []protocol.Watts{0, 2000} {
		h := &grid.History{Transformer: "T", Start: start, Interval: 60}
		for i := range 10 {
			h.Devices = append(h.Devices, grid.DeviceHistory{Device: fmt.Sprint("D", i), Power: []protocol.Watts{draw, draw, draw}})
		}
		s.learn(h)
		if got, want := kept.find(start).draw, before[keptHours-3].draw; got != want {
			t.Errorf("after a file of %d W each, the devices drew %d, not %d", draw, got, want)
		}
	}
}

func TestAVendorCorrectsWhatAnEarlierReleaseImported(t *testing.T) {
	s := newStreet(20)
	h := s.history()
	wrong := extract(h, 0, 10, func(_ int, draw protocol.Watts) protocol.Watts { return draw * 3 / 2 })
	wrong.Load, wrong.Devices = h.Load, append(wrong.Devices, h.Devices[10:]...)
	s.learn(wrong)
	tr := s.transformers["T"]
	tr.transformerMemory = transformerMemory{meter: tr.meter, other: tr.other, importedUntil: tr.importedUntil, kept: tr.kept}
	for i := range tr.kept.hours {
		tr.kept.hours[i].imported = false
	}
	for i := range s.devices {
		s.devices[i].given = tally{}
	}
	s.learn(extract(h, 0, 10, func(_ int, draw protocol.Watts) protocol.Watts { return draw }))
	normal, _ := s.errors()
	near(t, "the error in normal draws", normal, 0, 0.05)
	near(t, "other load", float64(s.view().Other[40]), s.other, 500)
}

func TestAHouseIsLearnedAfreshFromAnyHistoryThatDiffersFromWhatTaughtIt(t *testing.T) {
	scaled := func(h *grid.History, percent protocol.Watts, wanted func(hour int) bool) *grid.History {
		return extract(h, 0, 20, func(hour int, draw protocol.Watts) protocol.Watts {
			if !wanted(hour) {
				return grid.Missing
			}
			return draw * percent / 100
		})
	}
	all := func(int) bool { return true }
	enrol := func(s *street, transformer string, rated protocol.Watts) {
		for i := range s.homes {
			s.SetDevice(grid.Slot(i), transformer, grid.Device{ID: fmt.Sprint("D", i), Home: fmt.Sprint("H", i), Kind: grid.Resistance, Rated: rated})
		}
	}
	for name, mislead := range map[string]func(*street, *grid.History){
		"homes that have moved": func(s *street, h *grid.History) {
			s.SetTransformer(grid.Transformer{ID: "U", Feeder: "F", WeatherZone: "z", Limit: 80_000})
			enrol(s, "U", heaterWatts)
			wrong := scaled(h, 70, all)
			wrong.Transformer = "U"
			s.learn(wrong)
			enrol(s, "T", heaterWatts)
		},
		"corrections by the day": func(s *street, h *grid.History) {
			s.learn(scaled(h, 70, all))
			for day := range 7 {
				s.learn(scaled(h, 100, func(hour int) bool { return hour/hoursPerDay == day }))
			}
		},
		"wrong weather": func(s *street, h *grid.History) {
			s.SetWeather(grid.Weather{Zone: "z", Points: []grid.Temperature{{At: dawn, Outdoor: -1600}}})
			s.learn(h)
			s.enrol(s.Models)
			s.learn(extract(h, 0, 10, func(_ int, draw protocol.Watts) protocol.Watts { return draw }))
		},
		"wrong temperatures": func(s *street, h *grid.History) {
			s.run(2) // so that the setpoints are known
			wrong := scaled(h, 100, all)
			for i := range wrong.Devices {
				wrong.Devices[i].Indoor = slices.Repeat([]protocol.CentiC{2600}, len(h.Load))
			}
			s.learn(wrong)
		},
		"a wrong rating": func(s *street, h *grid.History) {
			enrol(s, "T", heaterWatts/4)
			s.learn(h)
			enrol(s, "T", heaterWatts)
		},
		"an earlier release's meters": func(s *street, h *grid.History) {
			s.learn(&grid.History{Transformer: "T", Start: h.Start, Interval: h.Interval, Load: h.Load})
			s.transformers["T"].tallied = false
		},
	} {
		s := newStreet(20)
		h := s.history()
		mislead(s, h)
		s.learn(h)
		normal, _ := s.errors()
		near(t, name+": the error in normal draws", normal, 0, 0.03)
	}
}

func TestAReplacedDeviceStaysInItsTransformersSum(t *testing.T) {
	s := newStreet(20)
	h := s.history()
	s.learn(h)
	for i := range 10 {
		s.RemoveDevice(grid.Slot(i))
		s.SetDevice(grid.Slot(20+i), "T", grid.Device{ID: fmt.Sprint("new", i), Home: fmt.Sprint("H", i), Kind: grid.Resistance, Rated: heaterWatts})
	}
	s.learn(extract(h, 10, 20, func(_ int, draw protocol.Watts) protocol.Watts { return draw }))
	near(t, "other load", float64(s.view().Other[40]), s.other, 400)
}

func TestARepeatOfBatteriesThatAnEarlierReleaseImportedChangesNothing(t *testing.T) {
	s := newStreet(20)
	h := s.history()
	s.SetDevice(20, "T", grid.Device{ID: "B", Home: "H0", Kind: grid.Battery, Rated: 5000, Capacity: 13_000})
	battery := grid.DeviceHistory{Device: "B", Power: slices.Repeat([]protocol.Watts{4000}, len(h.Load))}
	for hour := range h.Load {
		h.Load[hour] += 4000
	}
	h.Devices = append(h.Devices, battery)
	s.learn(h)
	tr := s.transformers["T"]
	tr.tallied, tr.imported = false, nil
	s.learn(&grid.History{Transformer: "T", Start: h.Start, Interval: h.Interval, Devices: []grid.DeviceHistory{battery}})
	near(t, "other load", float64(s.view().Other[40]), s.other, 400)
}
