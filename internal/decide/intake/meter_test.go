package intake

import (
	"math/rand/v2"
	"testing"

	"northmere.example/rebound/protocol"
)

// heaters are twenty of 3 kW, each of which switches about once an hour.
type heaters [20]bool

func (h *heaters) draw(random *rand.Rand) (watts float32) {
	for i := range h {
		if h[i] = h[i] != (random.IntN(60) == 0); h[i] {
			watts += 3000
		}
	}
	return watts
}

// In some hours too few heaters switch to tell.
func TestAMeterThatBecomesAnothersIsMostlyNamedWithinAnHourAndAlwaysInTwo(t *testing.T) {
	const swapAt = 36 * 60
	late := 0
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 1))
		var m Meter
		var own, other heaters
		now := protocol.Minute(1)
		for ; m.Trust == Trusted && now <= swapAt+120; now++ {
			draw, metered := own.draw(random), other.draw(random)
			if now < swapAt {
				metered = draw
			}
			m.Check(now, &Reading{
				Until: now, Minutes: 1, Load: metered + 20_000 + 800*float32(random.NormFloat64()), Usual: 20_000, Spread: 4000, OwnPast: true, Rating: 60_000,
				Devices: Draw{Least: draw, Likely: draw, Most: draw, Heaters: draw, Heard: 1},
			})
		}
		if now < swapAt || m.Finding.Reason != MeterUnrelated {
			t.Errorf("seed %d, %d minutes after the swap: %v", seed, now-swapAt, m.Finding)
		} else if now > swapAt+61 {
			late++
		}
	}
	if late > 5 {
		t.Errorf("%d of 50 took over an hour", late)
	}
}

func TestAMeterAtZeroIsFrozenUnlessBatteriesCoverItsLoad(t *testing.T) {
	for draw, want := range map[float32]Reason{-1200: Sound, 3000: MeterFrozen} {
		var m Meter
		for now := protocol.Minute(1); now < 120; now++ {
			m.Check(now, &Reading{
				Until: now, Minutes: 1, Usual: 1200, Spread: 1000, OwnPast: true, Rating: 12_000,
				Devices: Draw{Least: draw, Likely: draw, Most: draw, Batteries: min(draw, 0), Heard: 1},
			})
		}
		if m.Finding.Reason != want {
			t.Errorf("with devices that draw %v W: %v", draw, m.Finding)
		}
	}
}

func TestAFaultyMeterCannotLowerThePastBySendingItAgain(t *testing.T) {
	var m Meter
	late := func(load float32) Reason {
		return m.CheckLate(&Reading{Minutes: 60, Load: load, Devices: Draw{Heard: 1}, Usual: 40_000, Spread: 3000, OwnPast: true, Rating: 50_000}).Reason
	}
	if got := late(28_000); got != Sound {
		t.Errorf("a sound meter's correction is %v", got)
	}
	m.Condemn(1, Finding{Reason: MeterWrongScale, Seen: 0.7})
	if again, corrected := late(28_000), late(39_000); again != MeterWrongScale || corrected != Sound {
		t.Errorf("the same reading again is %v, and the right one %v", again, corrected)
	}
}

// A street whose load climbs steadily past its limit is the one whose meter must be believed.
func TestASteadyRampLeavesAMeterSound(t *testing.T) {
	const rampAt, rampFor = 36 * 60, 120
	for _, perMinute := range []float32{100, 200, 400, 800} {
		for seed := range uint64(20) {
			random := rand.New(rand.NewPCG(seed, 2))
			var m Meter
			var own heaters
			for now := protocol.Minute(1); now < rampAt+2*rampFor && !m.Faulty(); now++ {
				draw, ramp := own.draw(random), perMinute*float32(min(max(now-rampAt, 0), rampFor))
				m.Check(now, &Reading{
					Until: now, Minutes: 1, Load: draw + 20_000 + ramp + 300*float32(random.NormFloat64()), Usual: 20_000, Spread: 2000, OwnPast: true, Rating: 60_000,
					Devices: Draw{Least: draw, Likely: draw, Most: draw, Heaters: draw, Heard: 1},
				})
			}
			if m.Faulty() {
				t.Errorf("%v W a minute, seed %d: %v", perMinute, seed, m.Finding)
			}
		}
	}
}

func TestASoundMeterIsNotDoubtedWhileHomesSwapTurns(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 2))
		var m Meter
		for now := protocol.Minute(1); now < 12*60; now++ {
			// The load is level. Each quarter of an hour, the starts are heard a minute or two after the stops.
			draw := Draw{Least: 30_000, Likely: 30_000, Most: 30_000, Heaters: 30_000, Heard: 1}
			if now%15 < 2 {
				draw.Likely, draw.Heaters, draw.Swapped = 24_000, 24_000, 9000
			}
			m.Check(now, &Reading{
				Until: now, Minutes: 1, Load: 50_000 + 800*float32(random.NormFloat64()), Usual: 20_000, Spread: 4000, OwnPast: true, Rating: 60_000, Devices: draw,
			})
			if m.Trust != Trusted {
				t.Fatalf("seed %d, minute %d: %v", seed, now, m.Finding)
			}
		}
	}
}
