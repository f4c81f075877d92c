package forecast

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// suburb is a street with a night setback, a thaw in its last week, and some batteries.
type suburb struct {
	*street
	// revision is what the weather feed adds to the thaw, and batteryWatts what the batteries are enrolled as.
	revision     protocol.CentiC
	batteryWatts protocol.Watts
}

const (
	suburbHomes, suburbBatteries = 20, 4
	weekHours                    = daysPerWeek * hoursPerDay
	thawFrom, thawUntil          = dawn - 72*60, dawn - 12*60
)

func newSuburb(setback float64) *suburb {
	s := &suburb{street: newStreet(suburbHomes), batteryWatts: 3000}
	s.setpoint = func(m protocol.Minute) float64 {
		if hourOf(m) >= 2 && hourOf(m) < 9 {
			return 20 - setback
		}
		return 20
	}
	s.cutting = func(m protocol.Minute) bool {
		if s.outdoor = -8; m >= thawFrom && m < thawUntil {
			s.outdoor = 9
		}
		return false
	}
	s.describe()
	return s
}

// describe gives the models the weather and the batteries.
func (s *suburb) describe() {
	weather := grid.Weather{Zone: "z"}
	for m := dawn - 60*weekHours + 30; m < dawn+60; m += 60 {
		point := grid.Temperature{At: m, Outdoor: -800}
		if m >= thawFrom && m < thawUntil {
			point.Outdoor = 900 + s.revision
		}
		weather.Points = append(weather.Points, point)
	}
	s.SetWeather(weather)
	for i := range suburbBatteries {
		s.SetDevice(grid.Slot(suburbHomes+i), "T", grid.Device{ID: fmt.Sprint("B", i), Home: fmt.Sprint("H", i), Kind: grid.Battery, Rated: s.batteryWatts, Capacity: 13_000})
	}
}

func (s *suburb) handOver(t *testing.T) {
	saved := s.Save("F")
	s.Models = New()
	s.enrol(s.Models)
	s.describe()
	if err := s.Restore(saved); err != nil {
		t.Fatal(err)
	}
}

// week is the devices' history. The batteries charge at night and supply in the evening.
func (s *suburb) week() *grid.History {
	h := s.history()
	h.Load = nil
	power := make([]protocol.Watts, weekHours)
	for hour := range power {
		power[hour] = [hoursPerDay]protocol.Watts{1: 1500, 1500, 1500, 1500, 17: -1500, -1500, -1500, -1500}[hour%hoursPerDay]
	}
	for i := range suburbBatteries {
		h.Devices = append(h.Devices, grid.DeviceHistory{Device: fmt.Sprint("B", i), Power: power})
	}
	return h
}

// part returns some hours of some devices, with their figures taken from so many hours later, and scaled.
func part(h *grid.History, first, last, from, until, late int, percent protocol.Watts) *grid.History {
	p := &grid.History{Transformer: h.Transformer, Start: h.Start + protocol.Minute(60*from), Interval: 60}
	for _, d := range h.Devices[first:last] {
		row := grid.DeviceHistory{Device: d.Device}
		for hour := from; hour < until; hour++ {
			if row.Power = append(row.Power, d.Power[(hour+late)%weekHours]*percent/100); d.Indoor != nil {
				row.Indoor = append(row.Indoor, d.Indoor[(hour+late)%weekHours])
			}
		}
		p.Devices = append(p.Devices, row)
	}
	return p
}

// knowsAs compares what two suburbs expect of each device through a day.
func (s *suburb) knowsAs(t *testing.T, what string, want *suburb, tolerance float64) {
	t.Helper()
	got, wanted := s.view(), want.view()
	var draws float64
	for m := dawn + 30; m < dawn+24*60; m += 60 {
		for slot := range suburbHomes + suburbBatteries {
			a, b := &s.devices[slot], &want.devices[slot]
			if (a.habit == nil) != (b.habit == nil) {
				t.Fatalf("%s: whether %s has a habit is %v", what, a.id, a.habit != nil)
			}
			if slot >= suburbHomes {
				near(t, what+": a battery's power", float64(a.wish(m, 0)), float64(b.wish(m, 0)), 50)
				continue
			}
			if a.habit != nil {
				near(t, what+": a usual setpoint", float64(a.scheduled(m, 0)), float64(b.scheduled(m, 0)), 0.25)
			}
			draws += math.Pow(float64(got.Heaters[slot].Normal(m)-wanted.Heaters[slot].Normal(m))/s.normal(&s.homes[slot]), 2)
		}
		if t.Failed() {
			t.FailNow()
		}
	}
	near(t, what+": the difference in normal draws", math.Sqrt(draws/hoursPerDay/suburbHomes), 0, tolerance)
}

func TestAnyRunOfImportsTeachesWhatTheLatestFiguresWould(t *testing.T) {
	short.Skip(t)
	const devices = suburbHomes + suburbBatteries
	for seed := range uint64(120) {
		random := rand.New(rand.NewPCG(seed, 0))
		setback, reported := 3*float64(seed%2), []int{0, 12, 7 * 60}[seed%3]
		s, once := newSuburb(setback), newSuburb(setback)
		right, other := s.week(), newSuburb(3-setback).week()
		once.week()
		tolerance := 0.01
		s.run(reported)
		if once.run(reported); reported > 60 { // a correction may cost what the reports taught
			tolerance = 0.04
		}
		for range 1 + random.IntN(5) {
			first, from := random.IntN(2)*random.IntN(devices), random.IntN(2)*random.IntN(weekHours)
			last, until := devices-random.IntN(2)*random.IntN(devices-first), weekHours-random.IntN(2)*random.IntN(weekHours-from)
			s.revision, s.batteryWatts = protocol.CentiC(random.IntN(2)*random.IntN(600)), protocol.Watts(2000+random.IntN(8000))
			s.describe()
			source, percent := []*grid.History{right, other}[random.IntN(2)], []protocol.Watts{100, 100, 0, 70, 130, -100}[random.IntN(6)]
			s.learn(part(source, first, last, from, until, 5*random.IntN(2), percent))
			s.handOver(t)
		}
		// The right figures then come, in pieces and in any order.
		s.revision, s.batteryWatts = 0, once.batteryWatts
		s.describe()
		var pieces []*grid.History
		for vendor := range slices.Chunk(random.Perm(devices), 1+random.IntN(2*devices)) {
			own := *right
			own.Devices = nil
			for _, i := range vendor {
				own.Devices = append(own.Devices, right.Devices[i])
			}
			for from, step := 0, 6+random.IntN(weekHours); from < weekHours; from += step {
				pieces = append(pieces, part(&own, 0, len(vendor), from, min(from+step, weekHours), 0, 100))
			}
		}
		for _, i := range random.Perm(len(pieces)) {
			s.learn(pieces[i])
		}
		if seed%5 == 0 {
			s.learn(withoutRooms(pieces[0]))
		}
		once.learn(right)
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { s.knowsAs(t, fmt.Sprint(len(pieces), " pieces"), once, tolerance) })
	}
}

func TestMildDaysThatComeAgainLeaveWhatColdOnesTaught(t *testing.T) {
	for _, revision := range []protocol.CentiC{20, 300} {
		s, once := newSuburb(0), newSuburb(0)
		h := s.week()
		s.learn(h)
		s.revision, once.revision = revision, revision
		s.describe()
		once.describe()
		s.learn(part(h, 0, suburbHomes, 100, 154, 0, 100))
		once.learn(h)
		s.knowsAs(t, fmt.Sprint("revised by ", revision), once, 0.01)
	}
}

func TestASmallRevisionLeavesWhatReportsHaveTaught(t *testing.T) {
	s := newSuburb(0)
	h := s.week()
	s.learn(h)
	s.run(6 * 60)
	taught := s.devices[0].evidence
	s.revision = 20
	s.describe()
	if s.learn(part(h, 0, suburbHomes, 100, 154, 0, 100)); s.devices[0].evidence != taught {
		t.Errorf("the evidence went from %+v to %+v", taught, s.devices[0].evidence)
	}
}

func TestAHistoryLeavesTheSetpointsThatWereReported(t *testing.T) {
	s := newSuburb(3)
	h := s.week()
	s.learn(part(h, 0, suburbHomes, 0, weekHours, 5, 100))
	s.setpoint = func(m protocol.Minute) float64 { return 22 - float64(hourOf(m)/2*4) }
	s.run(4 * 60)
	for _, correction := range []*grid.History{h, newSuburb(0).week()} {
		s.learn(correction)
		for m, want := range map[protocol.Minute]float32{dawn + 60: 22, dawn + 180: 18} {
			if got := s.devices[0].habit; got == nil || got[slotOf(wallTime(m))] != uint8(128+math.Round(float64(setpointLevel(want)))) {
				t.Errorf("the setpoint of %v that was reported is forgotten", want)
			}
		}
	}
}

func TestABatterysRatingDoesNotScaleItsHabit(t *testing.T) {
	s := newSuburb(0)
	s.learn(s.week())
	for _, rated := range []protocol.Watts{6000, 300, 2000, 300_000, 3000} {
		s.batteryWatts = rated
		s.describe()
		s.handOver(t)
		s.view()
		battery := &s.devices[suburbHomes]
		battery.stored, battery.Power = 5000, 0
		battery.learnWish(dawn + 12*60)
		near(t, fmt.Sprint("what it charges at, rated at ", rated), float64(battery.wish(dawn+150, 0)), float64(min(rated, 1500)), 30)
	}
}

// One transformer's heaters are too few to show a cut.
func TestACutThatAFeederShowedOutlastsASmallImport(t *testing.T) {
	s := newStreet(200)
	s.cutting = func(m protocol.Minute) bool { return hourOf(m) == 17 && dayOf(m)%2 == 0 }
	h := s.history()
	power := make([]protocol.Watts, weekHours)
	for hour := range power {
		if s.cutting(h.Start + protocol.Minute(60*hour)) {
			power[hour] = -3000
		}
	}
	s.SetTransformer(grid.Transformer{ID: "U", Feeder: "F", WeatherZone: "z", Limit: 50_000})
	s.SetDevice(200, "U", grid.Device{ID: "B", Home: "HB", Kind: grid.Battery, Rated: 3000, Capacity: 13_000})
	battery := grid.History{Transformer: "U", Start: h.Start, Interval: 60, Devices: []grid.DeviceHistory{{Device: "B", Power: power}}}
	s.LearnHistory(s.now, []grid.History{*h, battery}, nil)
	battery.Devices[0].Power = []protocol.Watts{100}
	if s.learn(&battery); s.devices[200].habit != nil {
		t.Error("what a battery supplied in cuts has become its habit")
	}
}

func TestAHistoryOfAnotherSeasonLeavesThisOnesHabits(t *testing.T) {
	s := newSuburb(3)
	s.learn(s.week())
	old := newSuburb(0).week()
	old.Start -= 50 * weekHours * 60
	if s.learn(old); s.devices[0].habit == nil {
		t.Error("the setback is forgotten")
	}
}

func TestWrongTimesLeaveNoHoursBehind(t *testing.T) {
	for _, hours := range []protocol.Minute{-9, -1, 5} {
		s, once := newSuburb(3), newSuburb(3)
		right := part(s.week(), 0, suburbHomes+suburbBatteries, 24, 144, 0, 100)
		wrong := *right
		wrong.Start += 60 * hours
		s.learn(&wrong)
		s.learn(right)
		once.learn(right)
		s.knowsAs(t, fmt.Sprint(hours, " hours out"), once, 0.002)
	}
}

func TestAHistoryCorrectsTheHabitsThatAnEarlierReleaseImported(t *testing.T) {
	s, once := newSuburb(3), newSuburb(3)
	h := s.week()
	s.learn(part(h, 0, suburbHomes+suburbBatteries, 0, weekHours, 5, 100))
	tr := s.transformers["T"]
	tr.tallied, tr.imported = false, nil
	for i := range s.devices {
		s.devices[i].given, s.devices[i].taughtSlots = tally{}, nil
	}
	s.learn(h)
	once.learn(h)
	s.knowsAs(t, "after an upgrade", once, 0.01)
}

func TestAnHourlyExportLeavesWhatReportsHaveTaught(t *testing.T) {
	s := newSuburb(0)
	h := s.week()
	s.learn(part(h, 0, suburbHomes, 0, weekHours-12, 0, 100))
	for hour := weekHours - 12; hour < weekHours; hour++ {
		// Its weather is revised for the first hours, in which a house may start again.
		if s.run(60); hour < weekHours-9 || hour > weekHours-6 {
			s.revision += 10
			s.describe()
		}
		before := s.devices[0].upkeep.rise
		if s.learn(part(h, 0, suburbHomes, hour-48, hour+1, 0, 100)); hour >= weekHours-9 && s.devices[0].upkeep.rise != before {
			t.Errorf("hour %d has the house start again", hour)
		}
	}
}
