package forecast

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// A meter that was installed with the wrong multiplier has no sound past to differ from.
func TestAMeterThatWasAlwaysWronglyScaledIsNamedAndReturns(t *testing.T) {
	short.Skip(t)
	for _, scale := range []float64{0.45, 2, 2.5} {
		s := newStreet(20)
		s.scaleMeter(scale)
		s.run(12 * 60)
		s.handOver(t)
		for hour := range 72 {
			if s.run(60); s.doubt(schema.SourceMeter).Reason != "wrong_scale" {
				t.Fatalf("times %v, after %d hours: %+v", scale, 13+hour, s.doubt(schema.SourceMeter))
			}
		}
		if other := float64(s.view().Other[0]); other < s.other {
			t.Errorf("times %v: other load is taken to be %.0f W, and is %.0f", scale, other, s.other)
		}
		s.scaleMeter(1)
		if s.run(3 * 60); s.doubt(schema.SourceMeter).State != "" {
			t.Errorf("times %v, three hours after its repair: %+v", scale, s.doubt(schema.SourceMeter))
		}
	}
}

// Devices that all misjudge their watts move every meter alike. A wrong multiplier moves one.
func TestAMeterIsJudgedBesideItsNeighbours(t *testing.T) {
	short.Skip(t)
	for _, c := range []struct{ first, others float64 }{{1.4, 1}, {0.6, 1}, {1.4, 1.4}, {0.8, 0.8}, {1.1, 1}} {
		s := newStreet(120)
		for i := range s.homes {
			id := fmt.Sprint("T", i/20)
			s.SetTransformer(grid.Transformer{ID: id, Feeder: "F", WeatherZone: "z", Limit: 80_000})
			s.SetDevice(grid.Slot(i), id, grid.Device{ID: fmt.Sprint("D", i), Home: fmt.Sprint("H", i), Kind: grid.Resistance, Rated: heaterWatts})
		}
		var loads [6]float64
		s.flaw = func(home int, r *protocol.Report) { loads[home/20] += float64(r.Power) }
		s.reading = func(protocol.Watts) (protocol.Watts, bool) {
			for i, load := range loads {
				scale := c.others
				if i == 0 {
					scale = c.first
				}
				load = scale * (load + 18_000 + 800*s.random.NormFloat64())
				s.ObserveMeter(s.now, grid.MeterReading{Transformer: fmt.Sprint("T", i), End: s.now, Interval: protocol.OneMinute, Load: protocol.Watts(load)})
			}
			clear(loads[:])
			return 0, false
		}
		s.run(36 * 60)
		s.Doubts("F", s.now, func(source schema.Source) {
			wrong := source.ID == "T0" && (c.first > 1.3*c.others || c.first < 0.7*c.others)
			if source.Kind == schema.SourceMeter && (source.Reason == "wrong_scale") != wrong {
				t.Errorf("%+v: %+v", c, source)
			}
		})
	}
}
