package owner_test

import (
	"math/rand/v2"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/protocol"
)

// These tests are expected to fail, as those of openfaults_test.go are. Each is of a tight street.

func TestFirstPlansAloneStillTakeTightStreetsPastTheirPeak(t *testing.T) {
	t.Parallel()
	const day = 22 * 60
	usual, passed := newRig(t, 1, 20).peakQuarterHour(day), 0
	for limit := protocol.Watts(62_000); limit <= 68_000; limit += 2000 {
		r := newRig(t, 1, 20)
		r.setLimit(limit)
		r.run(3)
		r.admit(1, 10, 180, 1500, usualCeiling)
		cutOff(r.homes, true)
		if r.peakQuarterHour(day) > max(usual, limit-66_000+roomForPumps) {
			passed++
		}
	}
	knownbug.Expect(t, "first_plans_hold_homes_at_floor", passed > 0, "%d streets of 4 pass their limit and their no-event peak", passed)
}

func TestHeatersThatReportNonsenseStillLetATightStreetPassItsLimit(t *testing.T) {
	t.Parallel()
	const otherLoad = 16_000
	var worst protocol.Watts
	for limit := protocol.Watts(49_000); limit <= 53_000; limit += 2000 {
		for _, wild := range []int{5, 8} {
			r, random := newSilentRig(t, 1, 20), rand.New(rand.NewPCG(uint64(limit), 1))
			r.setLimit(limit)
			metered := func(minutes int) (peak protocol.Watts) {
				for range minutes {
					r.run(1)
					load := protocol.Watts(otherLoad)
					r.each(func(h *home) { load += h.power })
					r.owner.Meter(r.now, grid.MeterReading{Transformer: "t0", End: r.now, Interval: protocol.OneMinute, Load: load})
					peak = max(peak, load)
				}
				return peak
			}
			metered(5)
			for _, h := range r.homes[:wild] {
				h.misreport = func(report *protocol.Report) {
					report.Drawn, report.Power = protocol.WattHours(random.Int64N(1<<61)), protocol.Watts(random.Int32())
					report.Indoor, report.Setpoint = protocol.CentiC(random.Int32()), protocol.CentiC(random.IntN(9000))
				}
			}
			metered(15)
			order := r.order(1)
			if usualCeiling(&order); r.decide(order) > 0 {
				metered(10)
				worst = max(worst, metered(140)-limit)
			}
		}
	}
	knownbug.Expect(t, "garbage_devices", worst > 0, "a limit is passed by %d W", worst)
	if worst > 2*pump {
		t.Error("that is more than is known")
	}
}

func TestARestoreInPreheatingStillHoldsHomesThroughTheSuspendedCut(t *testing.T) {
	t.Parallel()
	const silent, minutes = 3, 90
	r, order, backup := newPreheatedStreet(t, 70_000, 31)
	cutOff(r.homes[:silent], true)
	r.state, r.follower = backup, roundTrip(t, backup)
	r.restoreAndSuspend(order)
	r.run(int(order.Start - r.minute(0)))
	held := map[*home]protocol.Minute{}
	for range minutes {
		for _, h := range r.homes[silent:] {
			held[h] += h.heldOff(r.minute(0), r.minute(1))
		}
		r.run(1)
	}
	var longest protocol.Minute
	for _, h := range r.homes[silent:] {
		longest = max(longest, held[h])
	}
	knownbug.Expect(t, "restore_in_preheating_keeps_cut", longest >= minutes*5/6, "a home in touch is held for %d minutes of %d", longest, minutes)
}

func usualCeiling(order *shard.Order) { order.CeilingPct = 0 }
