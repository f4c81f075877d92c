package forecast

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func TestOnlySwitchesThatAMeterShowedEarlierAreExcused(t *testing.T) {
	short.Skip(t)
	const transformers, homes, odd = 20, 200, 60
	for _, c := range []struct {
		name            string
		gas, appliances bool
		mass, want      float64
	}{
		{"gas", true, false, 1, 0.7},
		{"gas in short cycles", true, false, 0.25, 0.7},
		{"gas beside appliances", true, true, 0.5, 0.7},
		{"several lags", false, false, 1, 1},
		{"several lags beside appliances", false, true, 1, 1},
	} {
		s := newStreet(homes)
		for i := range homes {
			id := fmt.Sprint("T", i%transformers)
			s.homes[i].wattHoursPerC *= c.mass
			s.SetTransformer(grid.Transformer{ID: id, Feeder: "F", WeatherZone: "z", Limit: 50_000})
			s.SetDevice(grid.Slot(i), id, grid.Device{ID: fmt.Sprint("D", i), Home: fmt.Sprint("H", i), Kind: grid.HeatPump, Rated: heaterWatts})
		}
		var past [odd][]protocol.Report
		var loads, appliances [transformers]protocol.Watts
		s.sensor = 50
		s.flaw = func(home int, r *protocol.Report) {
			if home >= odd || !c.gas {
				loads[home%transformers] += r.Power
			}
			if home < odd && !c.gas {
				past[home] = append(past[home], *r)
				old := past[home][max(len(past[home])-8-home%21, 0)]
				r.Power, r.Drawn = old.Power, old.Drawn
			}
		}
		s.reading = func(protocol.Watts) (protocol.Watts, bool) {
			for i, load := range loads {
				if c.appliances && s.random.IntN(20) == 0 {
					appliances[i] = heaterWatts - appliances[i]
				}
				s.ObserveMeter(s.now, grid.MeterReading{Transformer: fmt.Sprint("T", i), End: s.now, Interval: protocol.OneMinute, Load: load + appliances[i] + protocol.Watts(9000+s.random.IntN(200))})
			}
			clear(loads[:])
			return 0, false
		}
		for hours := 4; hours <= 12; hours += 4 {
			s.run(240)
			near(t, fmt.Sprintf("%s: after %d hours, the scale", c.name, hours), float64(s.sample(homes-1).Scale), c.want, 0.12)
		}
	}
}

func TestAHeaterThatComesBackFromGasIsNotCleared(t *testing.T) {
	short.Skip(t)
	for _, c := range []struct {
		sensor           protocol.CentiC
		held, handedOver bool // held says that the cut holds the furnace too
		back             int
	}{{1, true, false, 10}, {1, false, false, 10}, {50, false, false, 10}, {50, true, true, 45}, {50, true, false, 2}} {
		s := newStreet(20)
		s.sensor = c.sensor
		s.learn(s.history())
		s.run(240)
		var namedFor [20]int
		var drawn [20]protocol.WattHours
		s.flaw = func(home int, r *protocol.Report) {
			if drawn[home] == 0 {
				drawn[home] = r.Drawn
			}
			if namedFor[home] < c.back {
				r.Power = 0
			}
			drawn[home] += protocol.WattHours(r.Power / 60)
			r.Drawn = drawn[home]
		}
		s.run(15)
		s.cut(180)
		start, end := s.now.Minute(), s.plan.CutEnd
		s.plan.Caps = protocol.Schedule{}.Then(start, 0).Then(end, protocol.Free)
		var burning, void, cleared [20]bool
		for range 400 {
			for i := range s.homes {
				h := &s.homes[i]
				if burning[i] = !c.held && s.now.Minute() < end && (h.indoor < 19.5 || burning[i] && h.indoor < 20.5); burning[i] {
					h.indoor += heaterWatts / 60 / h.wattHoursPerC
				}
			}
			if s.run(1); c.handedOver && s.now.Minute() == end+70 {
				s.handOver(t)
			}
			for i := range s.homes {
				sample := s.sample(grid.Slot(i))
				if void[i] = void[i] || sample.StoppedAt != 0 && sample.StoppedAt <= start; void[i] {
					namedFor[i]++
					cleared[i] = cleared[i] || sample.Cleared && !sample.Lagged // which holds its row
				}
			}
		}
		if void == [20]bool{} || cleared != [20]bool{} {
			t.Errorf("%+v: void rows are %v, and cleared ones %v", c, void, cleared)
		}
	}
}
