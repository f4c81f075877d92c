package forecast

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestALowHistoryRaisesNoHeadroom(t *testing.T) {
	learn := func(first, others float64) (kept float64, doubted int) {
		s := newStreet(80)
		whole := s.history()
		var histories []grid.History
		for i, scale := range []float64{first, others, others, others} {
			h := grid.History{Transformer: fmt.Sprint("T", i), Start: whole.Start, Interval: whole.Interval, Devices: whole.Devices[20*i:][:20]}
			s.SetTransformer(grid.Transformer{ID: h.Transformer, Feeder: "G", WeatherZone: "z", Limit: 80_000})
			for j, d := range h.Devices {
				s.SetDevice(grid.Slot(20*i+j), h.Transformer, grid.Device{ID: d.Device, Home: fmt.Sprint("H", 20*i+j), Kind: grid.Resistance, Rated: heaterWatts})
			}
			for hour := range whole.Load {
				load := 18_000 + 500*s.random.NormFloat64()
				for _, d := range h.Devices {
					load += float64(d.Power[hour])
				}
				h.Load = append(h.Load, protocol.Watts(scale*load))
			}
			histories = append(histories, h)
		}
		s.LearnHistory(s.now, histories, nil)
		s.run(30)
		s.Doubts("G", s.now, func(source schema.Source) {
			if source.Kind == schema.SourceHistory && source.Reason != "" {
				doubted++
			}
		})
		view := s.Outlook("G", s.now).Transformers[0]
		return float64(view.Other[8] + view.Hidden[8] + view.Allowance[8]), doubted
	}
	sound, _ := learn(1, 1)
	for _, scale := range []float64{0.55, 0.65, 0.8, 0.9} {
		if kept, doubted := learn(scale, 1); kept < sound-4000 || scale < 0.7 && doubted != 1 {
			t.Errorf("times %v: %.0f W are kept for other load, against %.0f, and %d histories are doubted", scale, kept, sound, doubted)
		}
	}
	if _, doubted := learn(0.8, 0.8); doubted > 0 {
		t.Errorf("devices that overstate their watts get %d histories doubted", doubted)
	}
}

// misreadScale returns what sound devices' watts are multiplied by, behind a meter with some gain.
func misreadScale(t *testing.T, gain float64, houseMeters bool) (scale float64) {
	s := newStreet(20)
	s.reading = func(load protocol.Watts) (protocol.Watts, bool) {
		return protocol.Watts(gain*float64(load)) + protocol.Watts(s.random.IntN(100)), true
	}
	h := s.history()
	for hour, load := range h.Load {
		h.Load[hour], _ = s.reading(load)
	}
	s.learn(h)
	if s.run(30); houseMeters {
		s.LearnHouses(s.now, billed(h, 6*24, func(int) float64 { return 900 }), nil)
	}
	s.run(12 * 60)
	s.handOver(t)
	s.run(1)
	s.Samples("F", func(sample *Sample) { scale += float64(sample.Scale) / 20 })
	return scale
}

func TestHouseMetersKeepAWrongMeterFromScalingSoundDevices(t *testing.T) {
	for _, gain := range []float64{0.7, 0.8, 1, 1.2, 1.4} {
		near(t, fmt.Sprint("the scale, at a gain of ", gain), misreadScale(t, gain, true), 1, 0.03)
	}
}

func TestWithNoHouseMetersAWrongMeterIsKnownToScaleSoundDevices(t *testing.T) {
	scale := misreadScale(t, 1.2, false)
	knownbug.Expect(t, "wrong_meters_scale_sound_devices", scale >= 1.03, "the scale is %.2f", scale)
}
