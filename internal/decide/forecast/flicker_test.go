package forecast

import (
	"math"
	"slices"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// heldBaselines holds every home, and returns its baseline over the truth for each of some hours.
func (s *street) heldBaselines(hours int) (ratios []float64) {
	twins := slices.Clone(s.homes)
	s.plan = &protocol.Plan{Caps: protocol.Schedule{}.Then(s.now.Minute(), 0)}
	for range hours {
		var baseline, truth float64
		for range 60 {
			for i := range twins {
				truth += s.step(&twins[i], s.now.Minute(), false)
			}
			s.run(1)
			s.Samples("F", func(sample *Sample) {
				course := sample.NoEvent
				baseline += float64(course.Draw(s.now.Minute()-1, sample.Normal))
			})
		}
		ratios = append(ratios, baseline/truth)
	}
	return ratios
}

func TestACutAfterAFlickerHasATrueBaselineHoweverThermostatsCameBack(t *testing.T) {
	short.Skip(t)
	for kind, calls := range map[string]func(before testHome) bool{
		"at rest":      func(testHome) bool { return false },
		"as they were": func(h testHome) bool { return h.on },
		"by setpoint":  func(h testHome) bool { return h.indoor < 20 },
	} {
		for _, how := range []string{"fine sensors", "half degrees", "no owner", "no note"} {
			t.Run(kind+", "+how, func(t *testing.T) {
				t.Parallel()
				s := newStreet(300)
				s.learn(s.history())
				if how == "half degrees" {
					s.readInSteps(50)
				}
				s.run(180)
				before := slices.Clone(s.homes)
				s.powerCut(1)
				for i := range s.homes {
					s.homes[i].on, s.homes[i].startedAt = calls(before[i]), s.now
				}
				switch notes := s.notes; how {
				case "no note":
					s.notes = nil
				case "no owner":
					s.handOver(t)
					s.silent = true
					s.run(15)
					s.silent, s.notes = false, notes
				}
				s.run(60)
				s.handOver(t)
				for _, ratio := range s.heldBaselines(2) {
					near(t, "an hour's baseline, over the truth", ratio, 1, 0.08)
				}
			})
		}
	}
}

func TestAFlickerCostsTheBaselineOfWholeDegreesLittle(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const wanted = 0.12 // with no flicker, such sensors are up to 0.09 out
	var worst float64
	for _, minutes := range []int{30, 60} {
		s := newStreet(300)
		s.learn(s.history())
		s.readInSteps(100)
		s.run(480)
		s.powerCut(1)
		for i := range s.homes {
			s.homes[i].on, s.homes[i].startedAt = false, s.now
		}
		s.run(minutes)
		s.handOver(t)
		for _, ratio := range s.heldBaselines(2) {
			worst = max(worst, math.Abs(ratio-1))
		}
	}
	if worst > wanted {
		t.Errorf("an hour's baseline is %.0f%% out", 100*worst)
	}
}
