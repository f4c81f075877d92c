package settle

import (
	"fmt"
	"math"
	"testing"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// replanned returns the story's plan with other caps, as issued in minute m.
func (h *homes) replanned(m protocol.Minute, caps protocol.Schedule) *protocol.Plan {
	plan := *h.plan
	plan.AdoptBy, plan.Caps = m+1, caps
	return &plan
}

// A device that returns is often given a new plan before its gap is booked. That plan says nothing of the past.
func TestAGapFollowsThePlanThatWasHeldInIt(t *testing.T) {
	for _, failover := range []bool{false, true} {
		h := newHomes()
		h.runUntil(end - 20)
		h.silent = true
		h.runUntil(restart + 10)
		if saved := h.book.Save("F"); failover {
			h.book = New(h, h)
			if err := h.book.Restore(saved); err != nil {
				t.Fatal(err)
			}
			h.runUntil(h.now + 1)
		}
		h.plan, h.silent = h.replanned(h.now, protocol.Schedule{}.Then(h.now, 3000).Then(restart+35, protocol.Free)), false
		h.runUntil(end + 120)
		wantWhole(t, h.report(1))
	}
}

func TestAGapFollowsAPlanThatHasSinceEnded(t *testing.T) {
	h := newHomes()
	h.runUntil(end - 20)
	h.silent = true
	h.runUntil(end + 60)
	h.plan, h.silent = h.replanned(h.now, nil), false
	h.runUntil(end + 120)
	wantWhole(t, h.report(1))
}

// A link that fails in one direction lets a device take plans that it is never heard to take.
func TestAGapFollowsThePlansThatItsEnergyBearsOut(t *testing.T) {
	for _, taken := range []bool{true, false} {
		t.Run(fmt.Sprint("taken=", taken), func(t *testing.T) {
			h := newHomes()
			h.runUntil(start + 10)
			withTurn := h.replanned(h.now, protocol.Schedule{}.Then(h.now, 0).Then(start+30, 3000).Then(start+45, 0).Then(restart, 3000).Then(restart+35, protocol.Free))
			h.silent, h.acknowledged, h.sent = true, h.plan, []*protocol.Plan{withTurn}
			inTurn := 4.0
			if taken {
				h.plan, inTurn = withTurn, -8
			}
			h.runUntil(restart + 10)
			h.plan = h.replanned(h.now, protocol.Schedule{}.Then(h.now, 3000).Then(restart+35, protocol.Free))
			h.silent, h.acknowledged, h.sent = false, nil, nil
			h.runUntil(restart + 20)
			r := h.report(1)
			near(t, "reduction before the turn", r.Points[20].ReductionKW, 4)
			near(t, "reduction in the turn", r.Points[35].ReductionKW, inTurn)
			near(t, "reduction in recovery", r.Points[restart+5-start].ReductionKW, -8)
		})
	}
}

// In a cut a plan says just what was drawn. Afterwards a thermostat may want more or less.
func TestASurpriseInAGapIsKeptOutOfTheCut(t *testing.T) {
	for _, afterwards := range []protocol.Watts{0, 300, 2500} {
		h := newHomes()
		h.plan.Caps = protocol.Schedule{}.Then(start, 0).Then(start+30, 3000).Then(start+45, 0).Then(end, protocol.Free)
		h.runUntil(start + 10)
		h.silent = true
		h.runUntil(end)
		h.draw = func(int, protocol.Watts) protocol.Watts { return afterwards }
		h.runUntil(end + 30)
		h.silent = false
		h.runUntil(end + 31)
		r := h.report(1)
		near(t, "reduction while held", r.Points[20].ReductionKW, 4)
		near(t, "reduction in the turn", r.Points[35].ReductionKW, -8)
		near(t, "draw after the cut", r.Points[end+15-start].ActualKW, 4*afterwards.KW())
	}
}

func TestAModulatingHeaterCatchesUpAtItsOwnPace(t *testing.T) {
	const overrode, modulated = start + 20, 1400
	h := newHomes()
	h.runUntil(start + 10)
	h.silent = true
	h.runUntil(overrode)
	for i := range h.samples {
		h.samples[i].OverrodeAt, h.samples[i].Running, h.samples[i].Swing = overrode, modulated, 20_000
	}
	h.draw = func(int, protocol.Watts) protocol.Watts { return modulated }
	h.runUntil(end + 30)
	h.silent = false
	h.runUntil(end + 31)
	for _, point := range h.report(1).Points[overrode-start:] {
		near(t, "draw after the override", point.ActualKW, 4*modulated/1000.0)
	}
}

// Its energy alone cannot show whether a heater ran straight after an override, or waited until the house had cooled.
func TestAnOverrideInAGapStartsFromTheHousesOwnTemperature(t *testing.T) {
	const overrode, cooled = start + 11, start + 32
	h := newHomes()
	for i := range h.samples {
		h.samples[i].Swing, h.samples[i].House = 10_000, forecast.House{Known: true, Debt: -11_000} // above its deadband
	}
	h.runUntil(start + 10)
	h.silent = true
	h.runUntil(overrode)
	for i := range h.samples {
		h.samples[i].OverrodeAt = overrode
	}
	h.draw = func(int, protocol.Watts) protocol.Watts {
		if h.now >= cooled && h.now < cooled+11 {
			return 3000
		}
		return 0
	}
	h.runUntil(end - 1)
	for i := range h.samples {
		h.samples[i].House.Debt += 50*1000 - 11*3000
	}
	h.silent = false
	h.runUntil(end)
	r := h.report(1)
	near(t, "draw while the house was warm", r.Points[15].ActualKW, 0)
	near(t, "draw once it had cooled", r.Points[cooled+5-start].ActualKW, 12)
}

func TestTheLuckOfOneMinuteIsNotSpreadOverALongGap(t *testing.T) {
	h := newHomes()
	h.runUntil(start + 10)
	h.silent = true
	h.runUntil(end + 180)
	for i := range h.samples {
		h.samples[i].Normal, h.samples[i].Luck = 1600, 600
	}
	h.silent = false
	h.runUntil(end + 181)
	near(t, "baseline", h.report(1).Points[100].BaselineKW, 4)
}

func TestABatteryCoversTheTurnsThatItsHeaterHadInAGap(t *testing.T) {
	h := newHomes()
	h.samples = h.samples[:1]
	b := &h.samples[0]
	b.Battery, b.Normal, b.Swing, b.HomeLoad, b.Heater = true, 0, 0, 1000, forecast.Partner{Slot: 1, Rated: 3000, Normal: 1000}
	plans := []*protocol.Plan{
		{AdoptBy: start, CutEnd: end, Caps: protocol.Schedule{}.Then(start, 0).Then(end, protocol.Free), Discharge: protocol.Schedule{}.Then(start, 5000).Then(end, protocol.Free)},
		h.replanned(start, protocol.Schedule{}.Then(start, 0).Then(start+20, 3000).Then(start+30, 0).Then(end, protocol.Free)),
	}
	held := func(slot grid.Slot) *protocol.Plan { return plans[slot] }
	b.At = start.Start()
	h.book.Tick(start.Start(), held)
	plans[1] = h.replanned(end, protocol.Schedule{}.Then(end, 3000).Then(restart, protocol.Free))
	b.At, b.Supplied = end.Start(), 1500
	h.book.Tick(end.Start(), held)
	r := h.report(1)
	near(t, "reduction in the heater's turn", r.Points[25].ReductionKW, 4)
	near(t, "and after it", r.Points[45].ReductionKW, 1)
}

// Its plan names no discharge, since it covers its home anyway. It would have given 5 kW, and gives 2 kW while the car is held.
func TestASilentBatteryThatIsLeftToCoverItsHomeCountsOnlyWhatItSpared(t *testing.T) {
	h := newHomes()
	h.samples = h.samples[:1]
	b := &h.samples[0]
	b.Battery, b.Covers, b.Rated, b.Most, b.Normal, b.Swing, b.HomeLoad, b.At = true, true, 5000, 5000, -5000, 0, 1000, start.Start()
	h.plan.Caps = protocol.Schedule{}.Then(start, 0).Then(end, protocol.Free)
	h.book.Tick(start.Start(), h.held)
	h.book.Tick((end - 1).Start(), h.held)
	near(t, "its draw while it is silent", h.report(1).Points[30].ActualKW, -1)
	b.At, b.Supplied = end.Start(), 2000
	h.book.Tick(end.Start(), h.held)
	near(t, "its reduction", h.report(1).MeanKW, -3)
}

func TestTotalsThatWereHeldUpAreNotCountedTwice(t *testing.T) {
	h := newHomes()
	h.runUntil(restart + 10)
	for i := range h.samples { // five minutes old, from a device with no clock
		h.samples[i].At, h.samples[i].Drawn = (h.now + 1).Start(), h.samples[i].Drawn-250
	}
	h.silent = true
	h.runUntil(h.now + 1)
	h.silent = false
	h.runUntil(end + 120)
	wantWhole(t, h.report(1))
}

func TestASilentBatteryInAHomeThatExportsIsNotTakenToCharge(t *testing.T) {
	h := newHomes()
	h.samples = h.samples[:1]
	b := &h.samples[0]
	b.Battery, b.Normal, b.Swing, b.HomeLoad, b.At = true, 0, 0, -4000, start.Start()
	plan := &protocol.Plan{AdoptBy: start, CutEnd: end, Caps: protocol.Schedule{}.Then(start, 0).Then(end, protocol.Free), Discharge: protocol.Schedule{}.Then(start, 5000).Then(end, protocol.Free)}
	held := func(grid.Slot) *protocol.Plan { return plan }
	h.book.Tick(start.Start(), held)
	h.book.Tick(end.Start(), held)
	r, _ := h.book.Reduction(1, schema.ReductionQuery{}, held)
	near(t, "its draw", r.Points[30].ActualKW, 0)
}

// A modulating unit that is given part power draws it, in the cut as well as after it.
func TestAGapBooksAPartCapInTheMinutesThatHadIt(t *testing.T) {
	h := newHomes()
	h.plan = h.replanned(start-1, protocol.Schedule{}.Then(start, 600).Then(restart, 3000).Then(restart+35, protocol.Free))
	h.runUntil(end - 20)
	h.silent = true
	h.runUntil(restart + 10)
	h.silent = false
	h.runUntil(restart + 20)
	r := h.report(1)
	near(t, "reduction in the gap", r.Points[end-10-start].ReductionKW, r.Points[10].ReductionKW)
}

func TestAHomeThatFallsSilentBeforeItHasAModelIsCreditedInFull(t *testing.T) {
	h := newHomes()
	h.now = start - 2
	for _, normal := range []float32{0, 1000} {
		for i := range h.samples {
			h.samples[i].Normal, h.samples[i].Unmodelled = normal, normal == 0
		}
		h.runUntil(h.now + 1)
		h.silent = true
	}
	h.runUntil(end + 120)
	near(t, "its credit", h.settlements()[0].ReductionKWh, 1)
}

func TestASilentUnitIsNotTakenToDrawAPartCapThatItHasNoNeedOf(t *testing.T) {
	h := newHomes()
	h.plan = h.replanned(start-1, protocol.Schedule{}.Then(start, 1600).Then(restart, protocol.Free))
	h.runUntil(start - 1)
	h.silent = true
	h.runUntil(end)
	near(t, "the draw of four homes that need 1 kW each", h.report(1).Points[30].ActualKW, 4)
}

func TestAStepInABaselineIsBookedInItsOwnMinute(t *testing.T) {
	h := newHomes()
	h.runUntil(start + 5)
	for i := range h.samples {
		h.samples[i].Normal = 2000
	}
	h.runUntil(start + 10)
	near(t, "the baseline before it", h.report(1).Points[4].BaselineKW, 4)
	near(t, "the baseline in its first minute", h.report(1).Points[5].BaselineKW, 8)
}

// After a failover a coarse total is adrift until it next moves, and an idle heater's does not. Only the idle ones were once estimated, at their mean.
func TestAnIdleHeaterWhoseTotalIsAdriftAsItsBookingBeginsDrawsNothing(t *testing.T) {
	h := newHomes()
	h.plan = h.replanned(start-10, nil)
	h.draw = func(int, protocol.Watts) protocol.Watts { return 0 }
	for i := range h.samples {
		h.samples[i].Adrift = true
	}
	h.runUntil(start + 30)
	near(t, "their draw so far", h.report(1).Points[20].ActualKW, 0)
	h.draw = nil
	for i := range h.samples {
		h.samples[i].Adrift, h.drawn[i] = false, 90 // from before the silence
	}
	h.runUntil(end)
	near(t, "their draw while idle", h.report(1).Points[20].ActualKW, 0)
	near(t, "and as their totals move", h.report(1).Points[30].ActualKW, 4)
}

func TestAMirrorsSunshineLastsThroughAGap(t *testing.T) {
	h := newHomes()
	for i := range h.samples {
		h.samples[i].Mirrored, h.samples[i].Luck = true, -400
	}
	h.runUntil(start + 5)
	h.silent = true
	h.runUntil(end + 100)
	h.silent = false
	h.runUntil(end + 120)
	wantWhole(t, h.report(1))
}

// Releases up to format 5 saved an infinite debt for a heater that was booked before it had a model.
func TestASavedDebtThatWasInfiniteCountsAsUnknown(t *testing.T) {
	estimate := func(house forecast.House) float64 {
		h := newHomes()
		for i := range h.samples {
			h.samples[i].House = house
		}
		h.runUntil(start + 5)
		h.silent = true
		saved := h.book.Save("F")
		h.book = New(h, h)
		if err := h.book.Restore(saved); err != nil {
			t.Fatal(err)
		}
		h.runUntil(restart + 30)
		return h.report(1).ReboundKWh
	}
	near(t, "rebound kWh", estimate(forecast.House{Known: true, Debt: float32(math.Inf(1))}), estimate(forecast.House{}))
}

func TestAPreheatedHouseCoastsUnderAPartCap(t *testing.T) {
	h := newHomes()
	h.plan.Caps = protocol.Schedule{}.Then(start, 900).Then(end, protocol.Free)
	for i := range h.samples {
		h.samples[i].Swing, h.samples[i].House = 10_000, forecast.House{Known: true, Debt: -10_000}
	}
	h.draw = func(_ int, planned protocol.Watts) protocol.Watts {
		if h.now >= start && h.now < start+20 {
			return 0
		}
		return planned
	}
	h.runUntil(start)
	h.silent = true
	h.runUntil(end + 30)
	h.silent = false
	h.runUntil(end + 31)
	r := h.report(1)
	near(t, "draw while it is warm", r.Points[10].ActualKW, 0)
	near(t, "draw once it has cooled", r.Points[40].ActualKW, 3.6)
}

func TestAHomeThatWasLeftOutLostNoPlan(t *testing.T) {
	h := newHomes()
	h.book.SetEvent(Event{ID: 1, Feeder: "F", Start: start, End: end, Admitted: 3000, Holds: true})
	h.plan, h.leftOut = &protocol.Plan{}, true
	h.draw = func(int, protocol.Watts) protocol.Watts { return 800 }
	h.runUntil(start + 10)
	h.silent = true
	h.runUntil(end + repayMinutes + 10)
	h.silent, h.facts = false, map[grid.Slot]Facts{}
	for slot := range grid.Slot(len(h.samples)) {
		h.facts[slot] = Facts{LostUntil: h.now}
	}
	h.runUntil(h.now + 5)
	if r := h.report(1); r.HeldKWh != 0 {
		t.Errorf("%.2f kWh are held", r.HeldKWh)
	}
}

func TestABatteryThatIsChargingWhenItReturnsHadNoSuchBaselineInTheCut(t *testing.T) {
	for _, after := range []protocol.Minute{5, 30, 240} {
		h := newHomes()
		h.samples = h.samples[:1]
		b := &h.samples[0]
		b.Battery, b.Normal, b.Swing, b.HomeLoad, b.At = true, 0, 0, 1000, start.Start()
		h.plan.Caps, h.plan.Discharge = protocol.Schedule{}.Then(start, 0).Then(end, protocol.Free), protocol.Schedule{}.Then(start, 3000).Then(end, protocol.Free)
		h.book.Tick(start.Start(), h.held)
		b.At, b.Supplied, b.Drawn, b.Normal, b.Power = (end + after).Start(), 1000, 200, 3000, 3000
		h.book.Tick(b.At, h.held)
		near(t, fmt.Sprint("the kWh of one that returns after ", after), h.report(1).CutKWh, 1)
	}
}
