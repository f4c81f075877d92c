package forecast

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// lateFigures gives a device a sensor in half degrees, and watts and totals that are 25 minutes old.
type lateFigures []protocol.Report

func (past *lateFigures) spoil(r *protocol.Report) {
	*past = append(*past, *r)
	old := (*past)[max(len(*past)-25, 0)]
	r.Power, r.Drawn, r.Indoor = old.Power, old.Drawn, (r.Indoor+25)/50*50
}

func TestLateFiguresDoNotScaleDownTheirNeighbours(t *testing.T) {
	short.Skip(t)
	const transformers, homes = 20, 200
	for _, overstates := range []float64{1, 1.25} {
		s := newStreet(homes)
		for i := range homes {
			id := fmt.Sprint("T", i%transformers)
			s.SetTransformer(grid.Transformer{ID: id, Feeder: "F", WeatherZone: "z", Limit: 50_000})
			s.SetDevice(grid.Slot(i), id, grid.Device{ID: fmt.Sprint("D", i), Home: fmt.Sprint("H", i), Kind: grid.Resistance, Rated: protocol.Watts(overstates * heaterWatts)})
		}
		var late [homes * 2 / 5]lateFigures
		var loads [transformers]protocol.Watts
		s.flaw = func(home int, r *protocol.Report) {
			loads[home%transformers] += r.Power
			r.Power, r.Drawn = protocol.Watts(overstates*float64(r.Power)), protocol.WattHours(overstates*float64(r.Drawn))
			if home < len(late) {
				late[home].spoil(r)
			}
		}
		s.reading = func(protocol.Watts) (protocol.Watts, bool) {
			for i, load := range loads {
				s.ObserveMeter(s.now, grid.MeterReading{Transformer: fmt.Sprint("T", i), End: s.now, Interval: protocol.OneMinute, Load: load + protocol.Watts(9000+s.random.IntN(200))})
			}
			clear(loads[:])
			return 0, false
		}
		for hours := 3; hours <= 12; hours += 3 {
			s.run(180)
			near(t, fmt.Sprintf("after %d hours, the scale of watts that are %v of the truth", hours, overstates), float64(s.sample(homes-1).Scale), 1/overstates, 0.07)
		}
	}
}

func TestAHeaterThatSeemedToHaveStoppedIsClearedByItsLateDraw(t *testing.T) {
	s := newStreet(20)
	s.learn(s.history())
	var late [8]lateFigures
	var void, suspected [len(late)]bool
	s.flaw = func(home int, r *protocol.Report) {
		if home < len(late) {
			late[home].spoil(r)
		}
	}
	s.run(30)
	s.cut(180)
	s.plan.Caps = protocol.Schedule{}.Then(s.now.Minute(), 0).Then(s.plan.CutEnd, 3*heaterWatts)
	for range 240 {
		s.run(1)
		for i := range late {
			sample := s.sample(grid.Slot(i))
			void[i] = sample.StoppedAt != 0 || void[i] && !sample.Cleared
			suspected[i] = suspected[i] || void[i]
		}
	}
	if suspected == [len(late)]bool{} || void != [len(late)]bool{} {
		t.Errorf("these seemed to have stopped: %v, and these have void rows: %v", suspected, void)
	}
	for i := range late {
		if suspected[i] && s.sample(grid.Slot(i)).Figures != Unmeasured {
			t.Errorf("heater %d is paid by its late figures", i)
		}
	}
}
