package forecast

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func TestHousesAreLearned(t *testing.T) {
	short.Skip(t)
	for _, c := range []struct {
		name             string
		history          bool
		sensor           protocol.CentiC
		minutes          int
		normal, capacity float64
	}{
		{"from history alone", true, 1, 0, 0.02, 0.35},
		{"from history and an hour of reports", true, 1, 60, 0.02, 0.04},
		{"from half a day of reports", false, 1, 720, 0.02, 0.03},
		{"from half a day of coarse reports", false, 10, 720, 0.04, 0.08},
		{"from the neighbours in the first minute", false, 1, 1, 0.3, 0.6},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStreet(100)
			s.sensor = c.sensor
			if c.history {
				s.learn(s.history())
			}
			s.run(c.minutes)
			normal, capacity := s.errors()
			near(t, "error in normal draw", normal, 0, c.normal)
			near(t, "error in capacity", capacity, 0, c.capacity)
		})
	}
}

func TestHomesRevealAWrongWeatherForecast(t *testing.T) {
	for _, colder := range []float64{3, -4} {
		s := newStreet(300)
		s.learn(s.history())
		s.outdoor -= colder
		s.run(45)
		near(t, "degrees colder", s.Outlook("F", s.now).Colder.C(), colder, 0.4)
		normal, _ := s.errors()
		near(t, "error in normal draw", normal, 0, 0.025)
	}
}

func TestACutLeavesTheBaselineAloneAndBuildsDebt(t *testing.T) {
	s := newStreet(50)
	s.learn(s.history())
	s.run(60)
	start, before := s.now.Minute(), s.view().Heaters
	s.plan = &protocol.Plan{CutEnd: start + 120, Caps: protocol.Schedule{}.Then(start, 0).Then(start+120, protocol.Free)}
	s.run(120)
	for i, heater := range s.view().Heaters {
		h := &s.homes[i]
		near(t, "normal draw", float64(heater.Normal(start+120)), float64(before[i].Normal(start+120)), 20)
		debt := (20 - h.indoor) * h.wattHoursPerC
		near(t, "debt", float64(heater.Debt()), debt, 0.12*debt)
		cooling := float64(before[i].NormalEnergy(start, start+120)) / float64(before[i].Capacity(start))
		near(t, "cooling foreseen", cooling, before[i].Indoor.C()-h.indoor, 0.125*cooling)
	}
}

func TestASilentHomeIsTakenToFollowItsPlan(t *testing.T) {
	s := newStreet(20)
	s.learn(s.history())
	s.run(120)
	start := s.now.Minute()
	s.plan = &protocol.Plan{CutEnd: start + 90, FloorBelow: 500, Caps: protocol.Schedule{}.Then(start, 0).Then(start+90, protocol.Free)}
	s.run(10)
	s.silent = true
	s.run(80)
	for i, heater := range s.view().Heaters {
		near(t, "indoor temperature", heater.Indoor.C(), s.homes[i].indoor, 0.15)
	}
}

func TestThePeakKnowsWhichHeatersWillBeOn(t *testing.T) {
	s := newStreet(200)
	s.learn(s.history())
	for i := range s.homes { // as after a power cut: all cycle together
		s.homes[i].indoor, s.homes[i].on = 19.5, true
	}
	s.run(120)
	start, said := s.now.Minute(), s.Outlook("F", s.now)
	s.run(60)
	after := s.Outlook("F", s.now)
	for m := start; m < start+60; m += BlockMinutes {
		want := float64(after.Peak(m, m))
		near(t, "load", float64(said.Peak(m, m)), want, 0.06*want)
	}
	if passed := after.Peak(start-120, start); float64(passed) < 0.95*(s.other+200*heaterWatts) {
		t.Errorf("the peak that has passed is %d W; every heater was on", passed)
	}
}

func TestOverrideRateIsLearnedThoughTheOwnerKeepsChanging(t *testing.T) {
	short.Skip(t)
	s := newStreet(2000)
	plan := &protocol.Plan{CutEnd: dawn + 120}
	var saved []byte
	for minute := range 120 {
		now := (dawn + protocol.Minute(minute)).Start()
		if minute%2 == 0 {
			s.Models = New()
			s.enrol(s.Models)
			s.SetCuts([]Span{{"F", dawn, plan.CutEnd}})
			if err := s.Restore(saved); err != nil {
				t.Fatal(err)
			}
		}
		for slot := range 2000 {
			report := protocol.Report{Sequence: uint64(minute + 1), At: now, Mode: protocol.ModePlan}
			if float64(slot) < 2000*(1-math.Exp(-0.2*float64(minute)/60)) {
				report.Mode = protocol.ModeOverride
			}
			s.Observe(grid.Slot(slot), now, &report)
		}
		s.Tick(now, func(grid.Slot) *protocol.Plan { return plan })
		if minute%15 == 0 {
			saved = s.Save("F")
		}
	}
	near(t, "overrides an hour", s.OverrideRate("F"), 0.2, 0.02)
}

func TestABatteryRemembersItsRestingCharge(t *testing.T) {
	s := newStreet(1)
	s.SetDevice(1, "T", grid.Device{ID: "B", Home: "H0", Kind: grid.Battery, Rated: 5000, Capacity: 10_000})
	for minute, report := range []protocol.Report{{Stored: 8000}, {Stored: 7000, Power: -2000, Mode: protocol.ModePlan}, {Stored: 5000, Mode: protocol.ModePlan}} {
		report.Sequence = uint64(minute + 1)
		s.Observe(1, s.now, &report)
		s.run(1)
	}
	if b := s.view().Batteries[0]; b.Stored != 5000 || b.Resting != 8000 {
		t.Errorf("it holds %d Wh and rests at %d, want 5000 and 8000", b.Stored, b.Resting)
	}
}

func TestLateReportsAreIgnoredUntilAReset(t *testing.T) {
	s := newStreet(1)
	s.Observe(0, s.now, &protocol.Report{Sequence: 9, Power: 900})
	s.Observe(0, s.now, &protocol.Report{Sequence: 8, Power: 800})
	if got := s.Latest(0).Power; got != 900 {
		t.Errorf("the latest power is %d, want 900", got)
	}
	s.ResetDevice(0)
	s.Observe(0, s.now, &protocol.Report{Sequence: 1, Power: 100})
	if got := s.Latest(0).Power; got != 100 {
		t.Errorf("after a reset the latest power is %d, want 100", got)
	}
}

func TestAReportThatWasHeldUpKeepsItsTimeUnlessItsClockIsInDoubt(t *testing.T) {
	made := dawn.Start().Add(-protocol.Hour)
	for askTime, want := range map[uint64]protocol.Instant{0: made, 7: dawn.Start()} {
		s := newStreet(1)
		s.Observe(0, s.now, &protocol.Report{Sequence: 1, At: made, AskTime: askTime})
		if got := s.Latest(0).At; got != want {
			t.Errorf("with AskTime %d it is dated %v, want %v", askTime, got, want)
		}
	}
}

func TestAHeaterIsKnownToRunUnderItsRating(t *testing.T) {
	s := newStreet(1)
	s.silent = true
	for minute, power := range []protocol.Watts{1400, 30} {
		s.Observe(0, s.now, &protocol.Report{Sequence: uint64(minute + 1), Power: power})
		s.run(1)
	}
	s.Samples("F", func(sample *Sample) { near(t, "draw while it runs", float64(sample.Running), 1400, 0) })
}

func TestARestartCountsAsAShortPowerCut(t *testing.T) {
	s := newStreet(1)
	s.Observe(0, s.now, &protocol.Report{Sequence: 9, Uptime: protocol.Hour})
	s.Observe(0, s.now.Add(4*protocol.OneMinute), &protocol.Report{Sequence: 10, Uptime: protocol.OneMinute})
	if got := s.Latest(0); got.PowerCutAt != dawn || got.PowerBackAt != dawn+3 {
		t.Errorf("it was off from minute %d until %d, want 0 until 3", got.PowerCutAt-dawn, got.PowerBackAt-dawn)
	}
}

// Gateways give a new owner their latest acknowledgements again, and those may be older than the save.
func TestANewOwnerTellsARepeatedReportFromARestart(t *testing.T) {
	for _, c := range []struct {
		after, uptime protocol.Millis
		restarted     bool
	}{{-20 * protocol.Second, protocol.Hour - 20*protocol.Second, false}, {5 * protocol.Second, protocol.Hour - protocol.Second, false}, {protocol.OneMinute, 20 * protocol.Second, true}} {
		s := newStreet(1)
		s.Observe(0, s.now, &protocol.Report{Sequence: 9, At: s.now, Uptime: protocol.Hour})
		s.handOver(t)
		s.Observe(0, s.now.Add(protocol.OneMinute), &protocol.Report{Sequence: 7, At: s.now.Add(c.after), Uptime: c.uptime})
		if cut := s.Latest(0).PowerCutAt != 0; cut != c.restarted {
			t.Errorf("after a report of %+v, it had a power cut: %t", c, cut)
		}
	}
}

func TestARestartExplainsALongSilenceUnlessOthersSharedIt(t *testing.T) {
	for _, c := range []struct {
		restarted int
		drawn     float64 // in the silence
		down      protocol.Minute
	}{{2, 0, 0}, {9, 0, 39}, {9, 900, 1}} {
		s, restarted, down := newStreet(10), c.restarted, c.down
		s.run(2)
		s.silent = true
		before := slices.Clone(s.homes)
		s.run(39)
		for i := range restarted {
			s.homes[i].startedAt, s.homes[i].drawn = s.now, before[i].drawn+c.drawn
		}
		s.silent = false
		s.run(1)
		if got := s.Latest(0); got.PowerBackAt-got.PowerCutAt != down {
			t.Errorf("with %d of 10 restarted, it was off for %d minutes, want %d", restarted, got.PowerBackAt-got.PowerCutAt, down)
		}
	}
}

func TestOneDevicesNonsenseDoesNotSpoilItsNeighbours(t *testing.T) {
	s := newStreet(100)
	s.SetDevice(100, "T", grid.Device{ID: "bad", Home: "bad", Kind: grid.Resistance, Rated: heaterWatts})
	s.learn(s.history())
	random := rand.New(rand.NewPCG(3, 4))
	wild := func() int64 { return random.Int64() >> random.IntN(64) * int64(1-2*random.IntN(2)) }
	for minute := range 600 {
		s.Observe(100, s.now, &protocol.Report{
			Sequence: uint64(minute + 1), At: protocol.Instant(wild()), Power: protocol.Watts(wild()), Drawn: protocol.WattHours(wild()),
			Supplied: protocol.WattHours(wild()), Indoor: protocol.CentiC(wild()), Setpoint: protocol.CentiC(wild()),
			Notes: []protocol.Note{{Kind: protocol.NoteKind(random.IntN(6)), At: protocol.Instant(wild()), Until: protocol.Minute(wild())}},
		})
		s.run(1)
		if normal := s.view().Heaters[100].Normal(s.now.Minute()); normal < 0 || normal > heaterWatts {
			t.Fatalf("its normal draw is %d W", normal)
		}
	}
	s.RemoveDevice(100)
	normal, capacity := s.errors()
	near(t, "error in normal draw", normal, 0, 0.02)
	near(t, "error in capacity", capacity, 0, 0.04)
}

func TestImportingHistoryTwiceChangesNothing(t *testing.T) {
	s := newStreet(20)
	history := s.history()
	s.learn(history)
	once := s.Save("F")
	s.learn(history)
	if !bytes.Equal(once, s.Save("F")) {
		t.Error("the second import changed the models")
	}
}

func TestANewOwnerForecastsAsTheOldOneDid(t *testing.T) {
	s := newStreet(40)
	s.learn(s.history())
	s.outdoor, s.other = -11, s.other+5000
	s.run(130)
	saved, heir := s.Save("F"), New()
	s.enrol(heir)
	if err := heir.Restore(saved); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(heir.Save("F"), saved) {
		t.Error("the models changed on the way")
	}
	want, got := s.Outlook("F", s.now), heir.Outlook("F", s.now)
	for block, load := range want.Load {
		near(t, "load", float64(got.Load[block]), float64(load), 0.005*float64(load))
	}
	if !reflect.DeepEqual(got.Passed, want.Passed) || got.Transformers[0].Meter != MeterLive {
		t.Error("the past or the meter was lost")
	}
	for cut := 1; cut < len(saved); cut += 97 {
		if New().Restore(saved[:cut]) == nil {
			t.Fatalf("%d of %d bytes were accepted", cut, len(saved))
		}
	}
	if err := New().Restore(saved); err != nil {
		t.Errorf("with the fleet gone: %v", err)
	}
}

func BenchmarkObserve(b *testing.B) {
	s := newStreet(20_000)
	report := protocol.Report{At: s.now, Indoor: 2000, Setpoint: 2000}
	for b.Loop() {
		report.Sequence++
		s.Observe(grid.Slot(report.Sequence*7919%20_000), s.now, &report)
	}
}

func BenchmarkOutlookOf3000Homes(b *testing.B) {
	for _, scheduled := range []bool{false, true} {
		b.Run(fmt.Sprint("scheduled=", scheduled), func(b *testing.B) {
			s := newStreet(3000)
			if scheduled {
				s.setpoint = nightSetback
			}
			s.learn(s.history())
			s.run(30)
			for b.Loop() {
				s.Outlook("F", s.now)
			}
			b.ReportMetric(float64(len(s.Save("F")))/3000, "saved-B/home")
		})
	}
}
