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

// This is expected to fail: see journal/bugs/sparse_reports_are_misjudged.md.
func TestACoarseTotalThatIsReportedEveryFourMinutesStillStaysAdrift(t *testing.T) {
	e := Energy{Drawn: Counter{Step: 150}}
	for i := range protocol.WattHours(6 * 15) {
		if e.Read(&protocol.Report{Drawn: 200 * i, Power: 3000}, 4*protocol.OneMinute, Rating{Most: 3000}); !e.Adrift() {
			t.Fatal("it now passes: close that part of the bug, and take it out of docs/known-issues.md")
		}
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
