package forecast

import (
	"math"
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

const day protocol.Minute = 24 * 60

func weekend(m protocol.Minute) bool { return (m/day+4)%7%6 == 0 } // day zero was a Thursday

// nightSetback is 17 °C from 22:00 until 06:00, or until 09:00 at weekends.
func nightSetback(m protocol.Minute) float64 {
	if hour := m / 60 % 24; hour >= 22 || hour < 6 || hour < 9 && weekend(m) {
		return 17
	}
	return 20
}

// eveningCuts holds the heaters from 17:00 until 20:00 on the last few days before dawn.
func eveningCuts(days protocol.Minute) func(protocol.Minute) bool {
	return func(m protocol.Minute) bool { return m >= dawn-days*day && m%day >= 17*60 && m%day < 20*60 }
}

// forecastError lives through some hours, and returns the worst hour's error in the load that was foreseen, in watts a home.
func (s *street) forecastError(hours int) (worst float64) {
	said := s.Outlook("F", s.now)
	for range hours {
		var miss float64
		for range 60 {
			foreseen := said.Load[said.Block(s.now.Minute())]
			s.run(1)
			miss += (float64(foreseen) - s.load) / 60 / float64(len(s.homes))
		}
		worst = max(worst, math.Abs(miss))
	}
	return worst
}

// baselineError lives through some hours, and returns the worst quarter hour's error in the baseline, in watts a home.
func (s *street) baselineError(hours int) (worst float64) {
	for range 4 * hours {
		var miss float64
		for range BlockMinutes {
			s.run(1)
			s.Samples("F", func(sample *Sample) {
				course := sample.NoEvent
				miss += float64(course.Draw(s.now.Minute()-1, sample.Normal))
			})
			miss -= s.load - s.other
		}
		worst = max(worst, math.Abs(miss)/float64(BlockMinutes)/float64(len(s.homes)))
	}
	return worst
}

func TestASetbackIsForeseenOnWeekdaysAndWeekends(t *testing.T) {
	short.Skip(t)
	s := newStreet(200)
	s.setpoint = nightSetback
	s.learn(s.history())
	for range 7 {
		s.run(4 * 60)
		near(t, "error in the load", s.forecastError(20), 0, 600) // it swings by 4,000 W
	}
}

func TestASetbackIsLearnedFromReportsAlone(t *testing.T) {
	short.Skip(t)
	s := newStreet(200)
	s.setpoint = func(m protocol.Minute) float64 { return nightSetback(m % day) }
	s.run(int(2*day + 4*60))
	s.handOver(t)
	near(t, "error in the load", s.forecastError(20), 0, 300)
}

func TestAWarmUpThatIsALittleLateIsStillForeseen(t *testing.T) {
	s := newStreet(1)
	s.setpoint = func(m protocol.Minute) float64 { return nightSetback(m % day) }
	s.run(int(5*day + 5*60))
	s.setpoint = func(protocol.Minute) float64 { return 17 }
	s.run(80)
	near(t, "setpoint at 07:00", float64(s.view().Heaters[0].SetpointAt(s.now.Minute()+40)), 20, setpointStep)
}

func TestAScheduledHomesOutlookIsNeverStale(t *testing.T) {
	for name, change := range map[string]func(*street){
		"colder weather": func(s *street) {
			s.SetWeather(grid.Weather{Zone: "z", Points: []grid.Temperature{{At: dawn, Outdoor: -2000}}})
		},
		"a power cut": func(s *street) { s.powerCut(2); s.run(1) },
		"a new setpoint": func(s *street) {
			s.Observe(0, s.now, &protocol.Report{Sequence: 1 << 20, Indoor: 2000, Setpoint: 2300})
		},
		"time passing": func(s *street) { s.now = s.now.Add(protocol.Hour) },
	} {
		s := newStreet(1)
		s.setpoint = nightSetback
		s.learn(s.history())
		s.run(12*60 + 10)
		change(s)
		got := s.view().Heaters[0].prospect
		s.devices[0].foreseen = nil
		if want := s.view().Heaters[0].prospect; *got != *want {
			t.Errorf("after %s it would draw %.0f, want %.0f", name, got.draw[:8], want.draw[:8])
		}
	}
}

func TestTheBaselineFollowsASetback(t *testing.T) {
	short.Skip(t)
	s := newStreet(300)
	s.setpoint = nightSetback
	s.learn(s.history())
	s.run(int(day))
	near(t, "error in the baseline", s.baselineError(24), 0, 250)
}

func TestAThermostatsOwnSwingIsNoSchedule(t *testing.T) {
	for _, deadband := range []float64{1, 2} {
		s := newStreet(200)
		s.deadband = deadband
		s.learn(s.history())
		if scheduled := len(slices.DeleteFunc(s.view().Heaters, func(h Heater) bool { return h.Steady() })); scheduled > 10 {
			t.Errorf("with a deadband of %v °C, %d of 200 homes have a schedule", deadband, scheduled)
		}
	}
}

func TestTheBaselineHasTheEchoOfAPowerCut(t *testing.T) {
	short.Skip(t)
	s := newStreet(1000)
	s.learn(s.history())
	s.run(120)
	s.powerCut(30)
	s.run(1)
	s.handOver(t)
	near(t, "error in the baseline", s.baselineError(4), 0, 190) // three times the luck of 1,000 phases; the echo is ten times that
}

func TestEventsInAHistoryTeachNoHabit(t *testing.T) {
	var known []Span
	for days := range protocol.Minute(7) {
		known = append(known, Span{"F", dawn - days*day - 7*60, dawn - days*day - 1*60})
	}
	for _, c := range []struct {
		name   string
		days   protocol.Minute
		indoor bool
		known  []Span
	}{
		{"four evenings", 4, true, nil},
		{"four evenings, with no temperatures", 4, false, nil},
		{"six evenings of its own, with no temperatures", 6, false, known[:6]},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStreet(300)
			s.cutting = eveningCuts(c.days)
			history := s.history()
			for i := 0; i < len(history.Devices) && !c.indoor; i++ {
				history.Devices[i].Indoor = nil
			}
			s.LearnHistory(s.now, []grid.History{*history}, c.known)
			var foreseen, normal float64
			for i, heater := range s.view().Heaters {
				foreseen, normal = foreseen+float64(heater.NoEvent(dawn+18*60+30)), normal+s.normal(&s.homes[i])
			}
			near(t, "the evening's draw, as a share of the truth", foreseen/normal, 1, 0.05)
		})
	}
}

func TestAPowerCutInAHistoryDoesNotLowerTheOtherLoad(t *testing.T) {
	s, uncut := newStreet(20), newStreet(20)
	uncut.learn(uncut.history())
	history := s.history()
	for hour := 17; hour < 20; hour++ {
		history.Load[hour] = 0
		for _, d := range history.Devices {
			d.Power[hour] = 0
		}
	}
	s.learn(history)
	near(t, "other load", float64(s.view().Other[18*4]), s.other, 0.01*s.other)
	reserve := float64(uncut.view().Error[18*4])
	near(t, "its error", float64(s.view().Error[18*4]), reserve, 0.1*reserve)
}

func TestOtherLoadIsForeseenAtWeekends(t *testing.T) {
	s := newStreet(200)
	usual := s.other
	other := func(m protocol.Minute) float64 {
		if hour := m / 60 % 24; weekend(m) && hour >= 9 && hour < 17 {
			return 1.5 * usual
		}
		return usual
	}
	history := s.history()
	for hour := range history.Load {
		history.Load[hour] += protocol.Watts(other(history.Start+protocol.Minute(60*hour)) - usual)
	}
	s.learn(history)
	s.handOver(t)
	for days := range protocol.Minute(7) {
		noon := dawn + days*day + 12*60
		o := s.Outlook("F", (noon - 6*60).Start())
		near(t, "other load at noon", float64(o.Other[o.Block(noon)]), other(noon), 0.04*usual)
	}
}

// ownUse is the power of a battery that supplies 1.5 kW from 17:00 until 21:00 and charges from 01:00 until 03:00.
func ownUse(m protocol.Minute) protocol.Watts {
	switch hour := m / 60 % 24; {
	case hour >= 17 && hour < 21:
		return -1500
	case hour >= 1 && hour < 3:
		return 3000
	}
	return 0
}

func TestABatterysOwnUseIsItsBaseline(t *testing.T) {
	for _, source := range []string{"history", "yesterday", "the last half hour"} {
		t.Run(source, func(t *testing.T) {
			s := newStreet(1)
			s.SetDevice(1, "T", grid.Device{ID: "B", Home: "H0", Kind: grid.Battery, Rated: 5000, Capacity: 10_000})
			history, start := s.history(), dawn+day+17*60+30
			switch source {
			case "history":
				row := grid.DeviceHistory{Device: "B"}
				for hour := range history.Load {
					row.Power = append(row.Power, ownUse(history.Start+protocol.Minute(60*hour)))
				}
				row.Power[17], row.Power[18] = -5000, -5000 // an event
				history.Devices, start = append(history.Devices, row), dawn+16*60
			case "the last half hour":
				start -= day
			}
			s.learn(history)
			report := protocol.Report{Stored: 8000, Reserve: 2000}
			for m := dawn; m <= start/day*day+19*60; m++ {
				if report.Sequence, report.Power = report.Sequence+1, ownUse(m); m >= start {
					report.Power, report.Mode = -4000, protocol.ModePlan
				}
				report.Drawn += protocol.WattHours(max(report.Power, 0) / 60)
				report.Supplied -= protocol.WattHours(min(report.Power, 0) / 60)
				s.Observe(1, s.now.Add(protocol.OneMinute), &report)
				s.run(1)
			}
			s.Samples("F", func(sample *Sample) {
				if sample.Battery {
					near(t, "baseline", float64(sample.NoEvent.Draw(s.now.Minute(), sample.Normal)), -1500, 60)
				}
			})
			near(t, "supply foreseen", float64(s.view().Batteries[0].Supply(s.now.Minute()+30)), 1500, 60)
		})
	}
}

func TestABatterysHistoryShowsItsChargingAndNotItsEvents(t *testing.T) {
	s := newStreet(1)
	s.SetDevice(1, "T", grid.Device{ID: "B", Home: "H0", Kind: grid.Battery, Rated: 5000, Capacity: 10_000})
	history, row := s.history(), grid.DeviceHistory{Device: "B"}
	var events []Span
	for hour := range history.Load {
		m := history.Start + protocol.Minute(60*hour)
		power := ownUse(m)
		if eveningCuts(6)(m) {
			power, events = -5000, append(events, Span{"F", m, m + 60})
		}
		row.Power, history.Load[hour] = append(row.Power, power), history.Load[hour]+power
	}
	history.Devices = append(history.Devices, row)
	s.LearnHistory(s.now, []grid.History{*history}, events)
	view := s.view()
	near(t, "supply at 18:00", float64(view.Batteries[0].Supply(dawn+18*60)), 1500, 60)
	near(t, "other load at 02:00", float64(view.Other[2*4]), s.other+3000, 60)
}
