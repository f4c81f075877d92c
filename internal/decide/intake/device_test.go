package intake

import (
	"testing"

	"northmere.example/rebound/protocol"
)

func TestAFrostSettingInFahrenheitIsNotAHotRoom(t *testing.T) {
	var sensor Thermometer
	if setpoint, _ := sensor.Read(&protocol.Report{Indoor: 3990, Setpoint: 4000}, protocol.Second); setpoint != 444 || sensor.Shown != 438 {
		t.Errorf("it is set to %d, in a room at %d", setpoint, sensor.Shown)
	}
}

// reportSeldom reports on a heater of 3 kW for a day. Its total shows what the function gives of the true one.
func reportSeldom(e *Energy, every, cycle int, shows func(minute int, drawn protocol.WattHours) protocol.WattHours, check func(minute int, r *protocol.Report, drawn protocol.WattHours)) {
	var r protocol.Report
	var drawn protocol.WattHours
	e.Start(&r, Rating{Most: 3000})
	for m, last := 1, 0; m < 24*60; m++ {
		drawn += protocol.WattHours(r.Power / 60)
		if r.Power, r.Drawn = 0, shows(m, drawn); m%cycle < cycle/2 && m < 20*60 {
			r.Power = 3000
		}
		if m%every == 0 && m/every%17 != 0 { // some are lost
			e.Read(&r, protocol.Millis(m-last)*protocol.OneMinute, Rating{Most: 3000})
			last = m
			check(m, &r, drawn)
		}
	}
}

func TestACoarseTotalThatIsReportedSeldomDoesNotStayAdrift(t *testing.T) {
	var lastHour protocol.WattHours
	for name, shows := range map[string]func(int, protocol.WattHours) protocol.WattHours{
		"fine":    func(_ int, drawn protocol.WattHours) protocol.WattHours { return drawn },
		"stepped": func(_ int, drawn protocol.WattHours) protocol.WattHours { return drawn / 1000 * 1000 },
		"hourly": func(m int, drawn protocol.WattHours) protocol.WattHours {
			if m == 1 || m%60 == 0 {
				lastHour = drawn
			}
			return lastHour
		},
	} {
		for _, every := range []int{3, 4, 5, 15, 60} {
			e, most := Energy{Drawn: Counter{Step: 150}}, protocol.WattHours(500)
			if every > 5 {
				most = 1500
			}
			reportSeldom(&e, every, 46, shows, func(m int, _ *protocol.Report, drawn protocol.WattHours) {
				if off := e.Drawn.Total - drawn; m > 130 && (e.Adrift() || e.Estimated() || max(off, -off) > most) {
					t.Fatalf("a %s total, every %d minutes: at minute %d it is %d Wh out, adrift: %v, and %+v", name, every, m, off, e.Adrift(), e.Finding())
				}
			})
		}
	}
}

func TestSwitchesBetweenSeldomReportsAreNotWildWatts(t *testing.T) {
	for cycle := 6; cycle < 30; cycle += 2 {
		var e Energy
		reportSeldom(&e, 4, cycle, func(_ int, drawn protocol.WattHours) protocol.WattHours { return drawn }, func(m int, r *protocol.Report, _ protocol.WattHours) {
			if e.Power != r.Power || e.Finding().Reason != Sound {
				t.Fatalf("in a cycle of %d, at minute %d, %d W are taken for %d, and %+v", cycle, m, r.Power, e.Power, e.Finding())
			}
		})
	}
}

func TestWattsThatAreNotBelievedFollowATotalThatIsReportedSeldom(t *testing.T) {
	e := Energy{Power: 3000, watts: streak{share: 1, wild: true}, pace: pace{gap: 4 * protocol.OneMinute}}
	if e.Read(&protocol.Report{Power: 2000}, 4*protocol.OneMinute, Rating{Most: 3000}); e.Power != 0 {
		t.Errorf("a total that stood still leaves %d W", e.Power)
	}
}

func TestACoarseTotalIsAdriftFromASilenceUntilItMoves(t *testing.T) {
	e, rating := Energy{Drawn: Counter{Step: 1500}}, Rating{Most: 3000}
	for _, c := range []struct {
		drawn  protocol.WattHours
		during protocol.Millis
		adrift bool
	}{{1500, 30 * protocol.OneMinute, true}, {1500, 10 * protocol.Second, true}, {1600, 10 * protocol.Second, false}} {
		if e.Read(&protocol.Report{Drawn: c.drawn}, c.during, rating); e.Adrift() != c.adrift || e.Drawn.Total != c.drawn {
			t.Errorf("after %+v the total is %d, and adrift: %v", c, e.Drawn.Total, e.Adrift())
		}
	}
}
