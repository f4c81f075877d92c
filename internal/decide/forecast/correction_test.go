package forecast

import (
	"fmt"
	"math"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func percentOf(percent protocol.Watts) func(int, protocol.Watts) protocol.Watts {
	return func(_ int, draw protocol.Watts) protocol.Watts { return draw * percent / 100 }
}

// meterOf copies a history's meter, without its devices.
func meterOf(h *grid.History, percent protocol.Watts) *grid.History {
	part := &grid.History{Transformer: h.Transformer, Start: h.Start, Interval: h.Interval}
	for _, load := range h.Load {
		part.Load = append(part.Load, load*percent/100)
	}
	return part
}

func TestAMetersHistoryIsJudgedByDevicesThatComeAfterIt(t *testing.T) {
	for percent, reason := range map[protocol.Watts]string{250: "wrong_scale", 25: "below_devices", 100: ""} {
		for _, first := range []int{0, 4, 10} {
			s, name := newStreet(20), fmt.Sprintf("%d%% with %d devices", percent, first)
			h := s.history()
			wrong := meterOf(h, percent)
			wrong.Devices = h.Devices[:first]
			s.learn(wrong)
			s.handOver(t)
			s.learn(extract(h, first, 20, percentOf(100)))
			s.handOver(t)
			if got := s.doubt(schema.SourceHistory).Reason; (got == "") != (reason == "") || first == 0 && got != reason {
				t.Errorf("%s is doubted as %q, want %q", name, got, reason)
			}
			if view := s.view(); math.Abs(float64(view.Other[40])-s.other) > 3*float64(view.Error[40])+400 {
				t.Errorf("%s leaves other load at %d W, give or take %d", name, view.Other[40], view.Error[40])
			}
			s.learn(meterOf(h, 100))
			s.learn(extract(h, 0, 20, percentOf(100)))
			near(t, name+", corrected", float64(s.view().Other[40]), s.other, 400)
			if source := s.doubt(schema.SourceHistory); source.State != "" {
				t.Errorf("%s, corrected: %+v", name, source)
			}
		}
	}
}

func TestAWrongFileOfDevicesErasesNoMetersHistory(t *testing.T) {
	s := newStreet(20)
	h := s.history()
	s.learn(meterOf(h, 100))
	if s.learn(extract(h, 0, 20, percentOf(25))); s.doubt(schema.SourceHistory).State == "" {
		t.Error("a meter that is four times its devices is not doubted")
	}
	s.handOver(t)
	s.learn(extract(h, 0, 20, percentOf(100)))
	near(t, "other load", float64(s.view().Other[40]), s.other, 400)
	if source := s.doubt(schema.SourceHistory); source.State != "" {
		t.Errorf("with the right devices: %+v", source)
	}
}

// The free heat that a history shows is the zone's, and so outlives the houses that are learned afresh.
func TestACorrectionTakesBackTheFreeHeatThatAHistoryShowed(t *testing.T) {
	for name, mislead := range map[string]func(*street, *grid.History){
		"a low rating": func(s *street, h *grid.History) {
			for i := range s.homes {
				s.SetDevice(grid.Slot(i), "T", grid.Device{ID: fmt.Sprint("D", i), Home: fmt.Sprint("H", i), Kind: grid.Resistance, Rated: heaterWatts * 2 / 5})
			}
			s.learn(h)
			s.enrol(s.Models)
		},
		"the wrong time zone": func(s *street, h *grid.History) {
			wrong := extract(h, 0, 20, percentOf(100))
			wrong.Start -= 6 * 60
			s.learn(wrong)
		},
	} {
		right, s := newStreet(20), newStreet(20)
		right.free = func(m protocol.Minute) float64 { return 400 * math.Sin(2*math.Pi*float64(m-dawn)/(24*60)) }
		s.free = right.free
		right.learn(right.history())
		h := s.history()
		mislead(s, h)
		s.handOver(t)
		s.learn(h)
		got, want := s.Outlook("F", s.now).Load, right.Outlook("F", right.now).Load
		for block := 0; block < BlockCount; block += 12 {
			near(t, fmt.Sprint(name, ": the load in block ", block), float64(got[block]), float64(want[block]), 400)
		}
	}
}
