package forecast

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// peakedWeek is a street's history, with an evening peak in its other load.
func peakedWeek(s *street) *grid.History {
	h := s.history()
	for hour := range h.Load {
		if hour%hoursPerDay >= 17 && hour%hoursPerDay < 21 {
			h.Load[hour] += 15_000
		}
	}
	return h
}

// loadsOf returns some hours of a meter, with its figures taken from so many hours later, and scaled.
func loadsOf(h *grid.History, from, until, late int, percent protocol.Watts) *grid.History {
	p := &grid.History{Transformer: h.Transformer, Start: h.Start + protocol.Minute(60*from), Interval: 60}
	for hour := from; hour < until; hour++ {
		p.Load = append(p.Load, h.Load[(hour+late)%weekHours]*percent/100)
	}
	return p
}

func (s *street) foreseesAs(t *testing.T, want *street) {
	t.Helper()
	if got, want := s.doubt(schema.SourceHistory).Reason, want.doubt(schema.SourceHistory).Reason; got != want {
		t.Errorf("the history is doubted as %q, want %q", got, want)
	}
	for block := 0; block < BlockCount && !t.Failed(); block += 4 {
		near(t, fmt.Sprint("other load in block ", block), float64(s.view().Other[block]), float64(want.view().Other[block]), 300)
	}
}

func TestAnyRunOfImportsIsJudgedAsTheLatestFiguresWouldBe(t *testing.T) {
	short.Skip(t)
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			s, once := newStreet(20), newStreet(20)
			h := peakedWeek(s)
			for range random.IntN(5) {
				from, late, percent := random.IntN(2)*random.IntN(weekHours), 5*random.IntN(2), []protocol.Watts{100, 100, 25, -100}[random.IntN(4)]
				until := weekHours - random.IntN(2)*random.IntN(weekHours-from)
				s.learn([]*grid.History{loadsOf(h, from, until, late, percent), part(h, 0, 20, from, until, late, percent)}[random.IntN(2)])
			}
			var pieces []*grid.History
			for from, step := 0, 3+random.IntN(2*weekHours)>>random.IntN(4); from < weekHours; from += step {
				pieces = append(pieces, loadsOf(h, from, min(from+step, weekHours), 0, 100))
			}
			for from, step := 0, 6+random.IntN(2*weekHours); from < weekHours; from += step {
				pieces = append(pieces, part(h, 0, 8, from, min(from+step, weekHours), 0, 100), part(h, 8, 20, from, min(from+step, weekHours), 0, 100))
			}
			for _, i := range random.Perm(len(pieces)) {
				s.learn(pieces[i])
				s.handOver(t)
			}
			once.learn(h)
			s.foreseesAs(t, once)
		})
	}
}

func TestAWrongMetersHistoryIsSetAsideInWhateverPartsItComes(t *testing.T) {
	short.Skip(t)
	for _, wrong := range []struct {
		late    int
		percent protocol.Watts
	}{{5, 100}, {0, 250}, {0, 25}} {
		for _, step := range []int{1, 24, 50, 100} {
			t.Run(fmt.Sprint(wrong, " by ", step), func(t *testing.T) {
				s, once := newStreet(20), newStreet(20)
				h := peakedWeek(s)
				s.learn(part(h, 0, 20, 0, weekHours, 0, 100))
				once.learn(part(h, 0, 20, 0, weekHours, 0, 100))
				var unused []schema.Unused
				for from := 0; from < weekHours; from += step {
					unused = s.LearnHistory(s.now, []grid.History{*loadsOf(h, from, min(from+step, weekHours), wrong.late, wrong.percent)}, nil).List
				}
				once.learn(loadsOf(h, 0, weekHours, wrong.late, wrong.percent))
				if s.foreseesAs(t, once); len(unused) == 0 {
					t.Error("the last file counts as used")
				}
			})
		}
	}
}

func TestAMetersHistoryComesBackWhenItsDevicesAreCorrected(t *testing.T) {
	type files = []*grid.History
	h := peakedWeek(newStreet(20))
	meter := func(late int, percent protocol.Watts) *grid.History { return loadsOf(h, 0, weekHours, late, percent) }
	devices := func(late int, percent protocol.Watts) *grid.History {
		return part(h, 0, 20, 0, weekHours, late, percent)
	}
	lastHours := loadsOf(h, weekHours-3, weekHours, 0, 100)
	for name, before := range map[string]files{
		"both in the wrong zone":        {meter(5, 100), devices(5, 100), meter(0, 100)},
		"both at the wrong scale":       {meter(0, 25), devices(0, 25), meter(0, 100)},
		"shelved, and some hours again": {meter(0, 100), devices(5, 100), lastHours},
		"refused, and some hours again": {devices(5, 100), meter(0, 100), lastHours},
	} {
		t.Run(name, func(t *testing.T) {
			s, once := newStreet(20), newStreet(20)
			for _, file := range before {
				s.learn(file)
				s.handOver(t)
			}
			if s.doubt(schema.SourceHistory).State == "" {
				t.Error("it is trusted while its devices are wrong")
			}
			s.learn(devices(0, 100))
			once.learn(h)
			s.foreseesAs(t, once)
		})
	}
}

func TestAMetersHistoryComesBackWithoutItsFlawedHours(t *testing.T) {
	const at = weekHours - 21
	for name, spoil := range map[string]func(load []protocol.Watts, rating protocol.Watts){
		"a high error code": func(load []protocol.Watts, _ protocol.Watts) { load[at] = 9_999_000 },
		"a low error code":  func(load []protocol.Watts, _ protocol.Watts) { load[at] = -999_000 },
		"a spike":           func(load []protocol.Watts, rating protocol.Watts) { load[at] += rating * 5 / 4 },
		"frozen hours":      func(load []protocol.Watts, _ protocol.Watts) { copy(load[at:], slices.Repeat(load[at:at+1], 20)) },
	} {
		// If the file was imported before, only its flawed hours are new.
		for _, before := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", imported before: ", before), func(t *testing.T) {
				s, once := newStreet(20), newStreet(20)
				h := peakedWeek(s)
				spoil(h.Load, s.transformers["T"].limit)
				if before {
					s.learn(h)
				}
				s.learn(part(h, 0, 20, 0, weekHours, 5, 100))
				s.learn(loadsOf(h, 0, weekHours, 0, 100))
				if s.doubt(schema.SourceHistory).State == "" {
					t.Error("it is trusted while its devices are wrong")
				}
				s.handOver(t)
				s.learn(part(h, 0, 20, 0, weekHours, 0, 100))
				once.learn(h)
				s.foreseesAs(t, once)
			})
		}
	}
}

func TestARefusedFileLeavesTheLoadsThatAreInUse(t *testing.T) {
	s := newStreet(20)
	h := peakedWeek(s)
	s.learn(h)
	before := s.view().Other
	s.learn(loadsOf(h, 0, weekHours, 5, 100))
	if s.learn(part(h, 0, 20, 0, weekHours, 0, 101)); s.doubt(schema.SourceHistory).Reason != "shifted" {
		t.Errorf("got %+v", s.doubt(schema.SourceHistory))
	}
	near(t, "the peak", float64(s.view().Other[76]), float64(before[76]), 600)
}

func TestWhatIsLeftOfARefusedFileStaysOutWhenItsDevicesAreRevised(t *testing.T) {
	type files = []*grid.History
	h := peakedWeek(newStreet(20))
	devices, revised := part(h, 0, 20, 0, weekHours, 0, 100), part(h, 0, 20, 0, weekHours, 0, 103)
	later := loadsOf(h, 36, weekHours, 0, 100)
	both := *revised
	both.Load = slices.Concat(slices.Repeat([]protocol.Watts{grid.Missing}, 36), later.Load)
	for name, run := range map[string]struct{ before, after files }{
		"over sound loads": {files{h}, files{later, revised}},
		"over none":        {files{devices}, files{later, revised}},
		"in one import":    {files{h}, files{&both}},
	} {
		t.Run(name, func(t *testing.T) {
			s, spared := newStreet(20), newStreet(20)
			for _, file := range slices.Concat(run.before, files{loadsOf(h, 0, weekHours, 0, 250)}, run.after) {
				s.learn(file)
			}
			for _, file := range slices.Concat(run.before, run.after) {
				spared.learn(file)
			}
			s.foreseesAs(t, spared)
		})
	}
}

func TestRightDaysBringBackNoWrongOnes(t *testing.T) {
	s := newStreet(20)
	h := peakedWeek(s)
	s.learn(loadsOf(h, 0, weekHours, 5, 100))
	s.learn(part(h, 0, 20, 0, weekHours, 0, 100))
	s.learn(loadsOf(h, 96, weekHours, 0, 100))
	if _, used := s.transformers["T"].kept.find(h.Start + 40*60).other(); used || s.doubt(schema.SourceHistory).State == "" {
		t.Error("four days that are five hours out are trusted")
	}
}

func TestAMetersWrongTimesLeaveNoHoursBehind(t *testing.T) {
	for _, hours := range []protocol.Minute{-9, 5} {
		s, once := newStreet(20), newStreet(20)
		h := peakedWeek(s)
		right, wrong := loadsOf(h, 24, 144, 0, 100), loadsOf(h, 24, 144, 0, 100)
		wrong.Start += 60 * hours
		s.learn(wrong)
		for _, street := range []*street{s, once} {
			street.learn(part(h, 0, 20, 0, weekHours, 0, 100))
			street.learn(right)
		}
		s.foreseesAs(t, once)
	}
}

func withoutRooms(h *grid.History) *grid.History {
	bare := *h
	bare.Devices = slices.Clone(h.Devices)
	for i := range bare.Devices {
		bare.Devices[i].Indoor = nil
	}
	return &bare
}

func TestAFileWithoutRoomsLeavesThoseThatWereGiven(t *testing.T) {
	for _, hours := range []protocol.Minute{0, -9, 5} {
		s, once := newSuburb(3), newSuburb(3)
		right := part(s.week(), 0, suburbHomes+suburbBatteries, 24, 144, 0, 100)
		first := *right
		first.Start += 60 * hours
		s.learn(&first)
		s.learn(withoutRooms(right))
		once.learn(right)
		s.knowsAs(t, fmt.Sprint(hours, " hours out"), once, 0.002)
	}
}

func TestReadingsFarOverARatingAreNamedAndTheMeterComesBack(t *testing.T) {
	s, once := newStreet(20), newStreet(20)
	h := peakedWeek(s)
	const rated = heaterWatts / 4
	over := 0
	for i, d := range h.Devices {
		s.SetDevice(grid.Slot(i), "T", grid.Device{ID: d.Device, Home: fmt.Sprint("H", i), Kind: grid.Resistance, Rated: rated})
		over += len(slices.DeleteFunc(slices.Clone(d.Power), func(draw protocol.Watts) bool { return draw <= 2*rated }))
	}
	foreseen, unused := s.CheckHistory(s.now, []grid.History{*h}).List, s.LearnHistory(s.now, []grid.History{*h}, nil).List
	if len(unused) == 0 || unused[0].Reason != "over_rating" || unused[0].Readings != over || !slices.Equal(unused, foreseen) {
		t.Errorf("%d readings are over, but the answer is %+v; a dry run gave %+v", over, unused, foreseen)
	}
	s.enrol(s.Models)
	s.learn(part(h, 0, 20, 0, weekHours, 0, 100))
	once.learn(h)
	s.foreseesAs(t, once)
}
