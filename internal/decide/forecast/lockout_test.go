package forecast

import (
	"fmt"
	"math"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// lockedOutStreet has heat pumps that heat by their strips alone, and as many homes with baseboards that are far larger than they need.
func lockedOutStreet(overstates float64) *street {
	const each = 60
	s := newStreet(2 * each)
	for i := range s.homes {
		if i >= each {
			s.homes[i].wattsPerC /= 3
			continue
		}
		s.SetDevice(grid.Slot(i), "T", grid.Device{ID: fmt.Sprint("D", i), Home: fmt.Sprint("H", i), Kind: grid.HeatPump, Rated: 1600, Strips: heaterWatts})
	}
	s.reading = func(protocol.Watts) (protocol.Watts, bool) { return 0, false }
	s.flaw = func(home int, r *protocol.Report) {
		if home < each {
			r.Power, r.Drawn = protocol.Watts(overstates*float64(r.Power)), protocol.WattHours(overstates*float64(r.Drawn))
		}
	}
	return s
}

func TestLockedOutHomesAreForecastAtWhatTheyDraw(t *testing.T) {
	for _, overstates := range []float64{1, 1.12} {
		s := lockedOutStreet(overstates)
		s.run(240)
		var forecast, reported float64
		var found int
		for i, h := range s.view().Heaters[:len(s.homes)/2] {
			if h.StripsOnly(s.now.Minute()) {
				found++
			}
			forecast, reported = forecast+float64(h.Normal(s.now.Minute())), reported+overstates*s.normal(&s.homes[i])
		}
		if found < len(s.homes)/2*9/10 {
			t.Errorf("with watts that are %v of the truth, only %d lockouts are found", overstates, found)
		}
		near(t, fmt.Sprintf("with watts that are %v of the truth, the forecast over the draw", overstates), forecast/reported, 1, 0.05)
	}
}

func TestADefrostBesideASlowCompressorIsNoLockout(t *testing.T) {
	s := newStreet(1)
	s.SetDevice(0, "T", grid.Device{ID: "D0", Home: "H0", Kind: grid.HeatPump, Rated: 3200, Strips: 7500})
	var drawn float64
	for _, watts := range []protocol.Watts{0, 900, 900, 8400, 8400, 8400} {
		drawn += float64(watts) / 60
		s.flaw = func(_ int, r *protocol.Report) { r.Power, r.Drawn = watts, protocol.WattHours(drawn) }
		s.run(1)
	}
	if s.view().Heaters[0].StripsOnly(s.now.Minute()) {
		t.Error("it is taken to heat by its strips alone")
	}
}

// The compressors give two and a half watts of heat for each that they draw.
func TestAHouseIsStillKnownWhenItsLockoutEnds(t *testing.T) {
	const homes, compressor = 30, 1600
	s := newStreet(homes)
	enrol := func() {
		for i := range homes {
			s.SetDevice(grid.Slot(i), "T", grid.Device{ID: fmt.Sprint("D", i), Home: fmt.Sprint("H", i), Kind: grid.HeatPump, Rated: compressor, Strips: heaterWatts})
		}
	}
	enrol()
	var heat, drawn [homes]float64
	var share float64
	s.reading = func(protocol.Watts) (protocol.Watts, bool) { return 0, false }
	s.flaw = func(i int, r *protocol.Report) {
		heat[i], drawn[i] = s.homes[i].drawn, drawn[i]+share*(s.homes[i].drawn-heat[i])
		r.Power, r.Drawn = protocol.Watts(share*float64(r.Power)), protocol.WattHours(drawn[i])
	}
	share = float64(compressor) / heaterWatts
	s.run(600)
	share = 1
	s.run(300)
	saved := s.Save("F")
	s.Models = New()
	s.enrol(s.Models)
	enrol()
	if err := s.Restore(saved); err != nil {
		t.Fatal(err)
	}
	share = float64(compressor) / heaterWatts
	s.run(15)
	var back int
	for i, h := range s.view().Heaters {
		if now := s.now.Minute(); h.Running(now) == compressor {
			back++
			near(t, "its normal draw over the truth", float64(h.Normal(now))/share/s.normal(&s.homes[i]), 1, 0.06)
		}
	}
	if back < homes/4 {
		t.Errorf("only %d compressors are seen to run again", back)
	}
}

// In a slow house the strips are still in their first run after an hour, and a coarse sensor shows little of it.
func TestHomesThatHaveJustLockedOutAreKnownByTheirHistories(t *testing.T) {
	const homes, compressor = 300, 1600
	s := newStreet(homes)
	for i := range homes {
		s.homes[i].wattHoursPerC *= 1.5
		s.SetDevice(grid.Slot(i), "T", grid.Device{ID: fmt.Sprint("D", i), Home: fmt.Sprint("H", i), Kind: grid.HeatPump, Rated: compressor, Strips: heaterWatts})
	}
	history := s.history()
	for _, row := range history.Devices {
		for hour, heat := range row.Power {
			row.Power[hour] = heat * compressor / heaterWatts
		}
	}
	s.learn(history)
	s.sensor, s.reading = 50, func(protocol.Watts) (protocol.Watts, bool) { return 0, false }
	s.run(90)
	var forecast, truth, missed float64
	for i, h := range s.view().Heaters {
		if now := s.now.Minute(); h.StripsOnly(now) {
			normal := s.normal(&s.homes[i])
			forecast, truth, missed = forecast+float64(h.Normal(now)), truth+normal, missed+math.Abs(float64(h.Normal(now))-normal)
		}
	}
	near(t, "the forecast over the draw", forecast/truth, 1, 0.08)
	near(t, "the mean home's miss", missed/truth, 0, 0.08)
}
