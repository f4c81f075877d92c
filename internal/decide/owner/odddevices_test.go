package owner_test

import (
	"math"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/views"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// oddDevices is how many of a street's 20 heat pumps misreport. They are two to a home.
const oddDevices = 8

// outcome is how a street has fared, four hours after a cut of two.
type outcome struct {
	coldest, paidOdd, paidOther, peakKW float64
	named                               map[string]int
}

// oddEvening lets a tight street report for some minutes, and then cuts it.
func oddEvening(t *testing.T, minutes int, paired bool, prepare func(*rig)) (o outcome) {
	r := newSilentRig(t, 1, 20, func(fleet *grid.Fleet) {
		for i := 0; paired && i < oddDevices; i++ {
			fleet.Devices[i].Home = fleet.Homes[i&^1].ID
		}
	})
	r.setLimit(72_000)
	if prepare != nil {
		prepare(r)
	}
	r.run(minutes)
	r.admit(1, 10, 120, 1500)
	r.run(70)
	r.failOver()
	r.run(60)
	o.peakKW = r.peakQuarterHour(240).KW()
	o.coldest, o.named = 99, map[string]int{}
	odd := map[string]bool{}
	for i, h := range r.homes {
		odd[h.id], o.coldest = i < oddDevices, min(o.coldest, h.indoor)
	}
	for _, row := range r.view(owner.Query{Settlement: 1}).Settlement {
		if odd[row.Home] {
			o.paidOdd += row.ReductionKWh
		} else {
			o.paidOther += row.ReductionKWh
		}
	}
	for _, source := range r.view(owner.Query{Quality: &views.QualityQuery{Limit: 100}}).Quality.Sources {
		o.named[source.Reason]++
	}
	return o
}

func eachOdd(flaw func(*rig, *home) func(*protocol.Report)) func(*rig) {
	return func(r *rig) {
		for _, h := range r.homes[:oddDevices] {
			h.misreport = flaw(r, h)
		}
	}
}

func always(flaw func(*protocol.Report)) func(*rig) {
	return eachOdd(func(*rig, *home) func(*protocol.Report) { return flaw })
}

func hourlyWatts(r *rig, _ *home) func(*protocol.Report) {
	hour, total, mean := r.minute(0)/60, protocol.WattHours(0), protocol.Watts(1300)
	return func(report *protocol.Report) {
		if now := r.minute(0) / 60; now != hour {
			hour, total, mean = now, report.Drawn, protocol.Watts(report.Drawn-total)
		}
		report.Power, report.Drawn = mean, 100_000+total
	}
}

func lateWatts(*rig, *home) func(*protocol.Report) {
	earlier := make([]protocol.Watts, 20*protocol.OneMinute/tick)
	return func(report *protocol.Report) {
		earlier = append(earlier, report.Power)
		report.Power, earlier = earlier[0], earlier[1:]
	}
}

func lateFigures(*rig, *home) func(*protocol.Report) {
	earlier := make([]protocol.Report, 15*protocol.OneMinute/tick)
	return func(report *protocol.Report) {
		earlier = append(earlier, *report)
		report.Power, report.Drawn, earlier = earlier[0].Power, 5000+earlier[0].Drawn, earlier[1:]
	}
}

func inHalfDegrees(flaw func(*rig, *home) func(*protocol.Report)) func(*rig) {
	return eachOdd(func(r *rig, h *home) func(*protocol.Report) {
		misreport := flaw(r, h)
		return func(report *protocol.Report) {
			misreport(report)
			report.Indoor = (report.Indoor + 25) / 50 * 50
		}
	})
}

// inPairs has those for which whole is true report the draw of both in their home, and the rest none.
func inPairs(whole func(i int) bool) func(*rig) {
	return func(r *rig) {
		for i, h := range r.homes[:oddDevices] {
			h.misreport = func(report *protocol.Report) {
				other := r.homes[i^1]
				if report.Power, report.Drawn = 0, 0; whole(i) {
					report.Power, report.Drawn = h.power+other.power, protocol.WattHours(100_000+h.drawn+other.drawn)
				}
			}
		}
	}
}

func withBatteries(gridFlow bool) func(*rig) {
	return func(r *rig) {
		r.addBatteries(r.homes[:oddDevices])
		for _, b := range r.batteries {
			b.givesGridFlow = gridFlow
		}
	}
}

func TestDevicesThatObeyAndMisreportFareAsSoundOnesDo(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for name, c := range map[string]struct {
		flawed, sound  func(*rig)
		named          string
		paired, unpaid bool
		// slow says that half an hour does not show where the room rests, so less is cut.
		// Beside water at 38, the neighbours are then paid 12% less than beside sound devices, and the same after six hours.
		slow bool
	}{
		"hourly watts":             {flawed: eachOdd(hourlyWatts), named: "averaged_power"},
		"late watts":               {flawed: eachOdd(lateWatts), named: "averaged_power"},
		"late watts, half degrees": {flawed: inHalfDegrees(lateWatts), named: "averaged_power"},
		"late watts and total":     {flawed: eachOdd(lateFigures), named: "late_figures"},
		"only kilowatt-hours":      {flawed: always(func(r *protocol.Report) { r.Power, r.Drawn = 0, 5000+r.Drawn/1000*1000 }), named: "averaged_power"},
		"both report for both":     {flawed: inPairs(func(int) bool { return true }), named: "shared_meter", paired: true},
		"one reports for both":     {flawed: inPairs(func(i int) bool { return i%4 == 0 || i%4 == 3 }), named: "shared_meter", paired: true},
		"no watts or total":        {flawed: always(func(r *protocol.Report) { r.Power, r.Drawn = 0, 0 }), named: "no_meter", unpaid: true},
		"warm sensor":              {flawed: always(func(r *protocol.Report) { r.Indoor += 200 }), named: "offset_sensor", slow: true},
		"water at 38":              {flawed: always(func(r *protocol.Report) { r.Setpoint = 3800 }), named: "foreign_setpoint", unpaid: true, slow: true},
		"water at 30":              {flawed: always(func(r *protocol.Report) { r.Setpoint = 3000 }), named: "foreign_setpoint", unpaid: true, slow: true},
		"grid flow":                {flawed: withBatteries(true), sound: withBatteries(false), named: "grid_flow"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, minutes := range []int{30, 6 * 60} {
				got, want := oddEvening(t, minutes, c.paired, c.flawed), oddEvening(t, minutes, c.paired, c.sound)
				t.Logf("after %d minutes: %+v, and with no flaw %+v", minutes, got, want)
				if got.coldest < min(want.coldest-0.2, 19.8) || got.peakKW > want.peakKW+9 {
					t.Errorf("after %d minutes, a home is cold or the recovery is too steep", minutes)
				}
				if got.named[c.named] < oddDevices*3/4 || len(want.named) > 0 {
					t.Errorf("after %d minutes, the wrong devices are named", minutes)
				}
				if c.unpaid {
					want.paidOdd = 0
				}
				known := minutes > 60 || !c.slow
				if (known || c.unpaid) && math.Abs(got.paidOdd-want.paidOdd) > 0.15*want.paidOdd || known && math.Abs(got.paidOther/want.paidOther-1) > 0.1 {
					t.Errorf("after %d minutes, the pay is wrong", minutes)
				}
			}
		})
	}
}

func TestAHeaterThatSeemsToKeepEachHoldLateIsPaidAndWarmed(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	got, want := oddEvening(t, 6*60, false, inHalfDegrees(lateFigures)), oddEvening(t, 6*60, false, nil)
	if math.Abs(got.paidOdd/want.paidOdd-1) > 0.1 || got.coldest < 19.6 {
		t.Errorf("%+v, and with no flaw %+v", got, want)
	}
}

func TestSoundDevicesThatLookOddKeepTheirOwnFigures(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	standby := always(func(r *protocol.Report) { r.Power = max(r.Power, 120) })
	if got := oddEvening(t, 16*60, false, standby); got.named["averaged_power"] > 0 {
		t.Errorf("with a standby draw that the total leaves out: %+v", got)
	}
	twinned := func(r *rig) {
		for i := 1; i < oddDevices; i += 2 {
			r.homes[i].indoor, r.homes[i].heater.Thermostat.Calling = r.homes[i-1].indoor, true
		}
	}
	if got, want := oddEvening(t, 1000, true, twinned), oddEvening(t, 1000, false, twinned); got.paidOdd < 0.9*want.paidOdd {
		t.Errorf("two units on one thermostat are paid %.1f kWh, and in homes of their own %.1f", got.paidOdd, want.paidOdd)
	}
}

func TestHomesWhoseSensorsReadLowStillGiveLittle(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	got, want := oddEvening(t, 1000, false, always(func(r *protocol.Report) { r.Indoor -= 200 })), oddEvening(t, 1000, false, nil)
	if got.named["offset_sensor"] != oddDevices || got.coldest < want.coldest-0.2 {
		t.Errorf("they are not named, or a home is cold: %+v", got)
	}
	knownbug.Expect(t, "low_sensor_gives_little", got.paidOdd <= want.paidOdd/2, "they are paid %.1f kWh of %.1f", got.paidOdd, want.paidOdd)
}

// In an automatic mode, some thermostats report the middle of their heating and cooling setpoints.
func TestThermostatsThatReportAHighSetpointCostTheirNeighboursLittle(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	admitted := func(minutes int, above protocol.CentiC) float64 {
		r := newSilentRig(t, 2, 20)
		r.setLimit(68_000)
		for i, h := range r.homes {
			if i%20 < 5 { // they are not all in step
				h.misreport = func(report *protocol.Report) { report.Setpoint += above }
			}
		}
		r.run(minutes)
		order := r.order(1)
		order.Start, order.End, order.AskPerHome = r.minute(10), r.minute(130), 3000
		return float64(r.decide(order))
	}
	for _, minutes := range []int{180, 600} {
		theirs := 0.75 * admitted(minutes, 0)
		for _, above := range []protocol.CentiC{150, 200, 300} {
			if share := admitted(minutes, above) / theirs; share < 0.85 {
				t.Errorf("after %d minutes of setpoints %.1f °C high, the neighbours are admitted %.2f of their part", minutes, above.C(), share)
			}
		}
	}
}

// sharedMeterBaselines cuts a street in which some rooms share meters. It returns their mean baseline against the others', four times until the rows are final.
func sharedMeterBaselines(t *testing.T, limit, plate protocol.Watts, minutesBeforeCall int) (shares []float64) {
	r := newSilentRig(t, 1, 20, func(fleet *grid.Fleet) {
		for i := range oddDevices {
			fleet.Devices[i].Home, fleet.Devices[i].Rated = fleet.Homes[i&^1].ID, plate
		}
	})
	r.setLimit(limit)
	inPairs(func(int) bool { return true })(r)
	r.run(minutesBeforeCall)
	r.admit(1, 10, 120, 1500)
	r.run(70)
	r.failOver()
	for _, wait := range []int{60, 120, 240, 355} {
		r.run(wait)
		var paired, single float64
		for _, row := range r.view(owner.Query{Settlement: 1}).Settlement {
			if slices.ContainsFunc(r.homes[:oddDevices], func(h *home) bool { return h.id == row.Home }) {
				paired += row.BaselineKWh / oddDevices
			} else {
				single += row.BaselineKWh / (20 - oddDevices)
			}
		}
		shares = append(shares, paired/single)
	}
	return shares
}

func TestASharedMeterIsPaidOnceForACutThatComesAtOnce(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for n := range 8 {
		minutes, plate := []int{2, 15, 45, 120}[n%4], []protocol.Watts{2 * pump, pump}[n/4] // its outdoor unit's nameplate, or its own
		shares := sharedMeterBaselines(t, 72_000, plate, minutes)
		if slices.Min(shares) < 0.9 || slices.Max(shares) > 1.1 {
			t.Errorf("with nameplates of %d W and a cut after %d minutes, rooms that share a meter have %.2f of the others' baselines", plate, minutes, shares)
		}
	}
}

func TestASharedMetersBaselineHoldsUntilItsRowsAreFinal(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	var finals []float64
	for limit := protocol.Watts(68_000); limit <= 76_000; limit += 2000 {
		finals = append(finals, sharedMeterBaselines(t, limit, 2*pump, 120)[3])
	}
	if slices.Min(finals) < 0.9 || slices.Max(finals) > 1.1 {
		t.Errorf("rooms that share a meter have %.2f of the others' baselines", finals)
	}
}
