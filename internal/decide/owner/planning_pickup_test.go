package owner_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// newStandingStreet is a protected street whose devices have every ability.
func newStandingStreet(t *testing.T) *rig {
	r := newTightStreet(t)
	r.each(r.upgrade)
	r.protect(r.standingOrder())
	r.keepsLimit(6 * 60)
	return r
}

// cutPower leaves some homes without power for so many minutes. They come back with no clocks.
func (r *rig) cutPower(minutes int, homes ...*home) {
	restore := r.losePower(homes...)
	r.run(minutes)
	restore()
}

// losePower begins a power cut, and returns what ends it.
func (r *rig) losePower(homes ...*home) (restore func()) {
	lost, start := r.now, func(h *home, spec device.HeaterSpec, boot device.Boot) {
		var err error
		boot.Timer, boot.Tick = r.timer(), tick
		if h.heater, err = device.NewHeater(spec, boot); err != nil {
			r.Fatal(err)
		}
	}
	spec := homes[0].heater.Thermostat.Spec
	for _, h := range homes {
		h.deaf, h.mute, h.offAtUnit = true, true, true
		start(h, device.HeaterSpec{}, device.Boot{Store: new(device.RAMStore)})
	}
	return func() {
		for _, h := range homes {
			h.deaf, h.mute, h.offAtUnit = false, false, false
			start(h, spec, device.Boot{Store: &h.store, Memory: h.store.Memory, PowerLost: lost, Without: protocol.AllAbilities &^ h.abilities})
		}
		for _, a := range r.appliances {
			if slices.Contains(homes, a.home) {
				a.boot(r, device.Boot{PowerLost: lost})
			}
		}
	}
}

func (r *rig) pickingUp() (n int) {
	r.each(func(h *home) {
		if h.heater.PickingUp() {
			n++
		}
	})
	return n
}

func (r *rig) standingBy() (n int) {
	r.each(func(h *home) {
		if plan := h.store.Memory.Plan; plan != nil && plan.Standby() > r.minute(0) {
			n++
		}
	})
	return n
}

func TestColdHomesTakeTurnsWhenPowerReturnsUntilPlansTakeOver(t *testing.T) {
	t.Parallel()
	r := newTightStreet(t)
	r.cutPower(120, r.homes...)
	if night := r.metered(30, streetOther); night.peak <= streetLimit {
		t.Fatalf("with no order the load reached only %d W", night.peak)
	}
	r = newStandingStreet(t)
	r.cutPower(120, r.homes...)
	before := map[*home]float64{}
	r.each(func(h *home) { before[h] = h.drawn })
	if night := r.metered(45, streetOther); night.peak > streetLimit || r.pickingUp() < len(r.homes) {
		t.Errorf("the load reached %d W, and %d homes are picking up", night.peak, r.pickingUp())
	}
	r.each(func(h *home) {
		if h.drawn == before[h] {
			t.Errorf("%s has had no heat", h.id)
		}
	})
	r.failOver()
	// Homes that have left their pickups by themselves are catching up, and the street has little to spare.
	if night := r.metered(100, streetOther); night.peak > streetLimit+pump || r.pickingUp() > 0 || len(r.refused) > 0 {
		t.Errorf("the load reached %d W, %d homes are picking up, and the ledger refused %v", night.peak, r.pickingUp(), r.refused)
	}
}

func TestAFlickerOrOneHomesPowerCutIsSoonOver(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, homes := range []int{1, 20} {
		r := newStandingStreet(t)
		r.cutPower(0, r.homes[:homes]...)
		if r.keepsLimit(25); r.pickingUp() > 0 {
			t.Errorf("%d of %d homes are still picking up", r.pickingUp(), homes)
		}
		r.keepsLimit(120)
	}
}

func TestSchedulesStandByOnlyWhileTheOrderDoesAndCostFewPlans(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t, 1, 20)
	r.each(r.upgrade)
	r.protect(r.standingOrder())
	for range 5 {
		if r.metered(10*60, streetOther); r.standingBy() < len(r.homes) {
			t.Fatalf("%d homes have a schedule", r.standingBy())
		}
		r.failOver()
	}
	if r.plansSent() > 3*len(r.homes) {
		t.Errorf("%d plans were sent", r.plansSent())
	}
	r.freeze()
	r.protect()
	if r.metered(5, streetOther); r.standingBy() > 0 {
		t.Errorf("%d homes still have a schedule", r.standingBy())
	}
}

func TestEndingAnOrderDoesNotFreeColdHomesTogether(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newStandingStreet(t)
	r.cutPower(120, r.homes...)
	r.metered(10, streetOther)
	r.protect()
	if r.metered(30, streetOther); r.pickingUp() < len(r.homes) {
		t.Errorf("only %d homes are picking up", r.pickingUp())
	}
	if r.metered(8*60, streetOther); r.pickingUp()+r.standingBy()+len(r.planEnds()) > 0 {
		t.Errorf("%d homes are picking up, %d have a schedule, and %d a plan", r.pickingUp(), r.standingBy(), len(r.planEnds()))
	}
}

func TestExclusionsAndReleasesComeBeforeAPickup(t *testing.T) {
	t.Parallel()
	for _, limit := range []protocol.Watts{streetLimit, 4 * streetLimit} { // with plans, and with schedules alone
		r := newTightStreet(t)
		r.setLimit(limit)
		r.each(r.upgrade)
		r.protect(r.standingOrder())
		r.metered(30, streetOther)
		medical, optedOut, later, released := r.homes[0], r.homes[1], r.homes[2], r.homes[3]
		r.flagMedical(medical)
		r.edit(optedOut, func(row *grid.Home) { row.OptOuts = grid.Spans{{From: r.minute(140), Until: r.minute(400)}} })
		r.metered(8, streetOther)
		r.cutPower(120, r.homes...)
		if r.metered(2, streetOther); medical.heater.PickingUp() || optedOut.heater.PickingUp() || !later.heater.PickingUp() {
			t.Errorf("limit %d: picking up: medical %t, opted out %t, others %t", limit, medical.heater.PickingUp(), optedOut.heater.PickingUp(), later.heater.PickingUp())
		}
		r.flagMedical(later)
		r.release(released)
		if r.metered(5, streetOther); later.heater.PickingUp() || released.heater.PickingUp() {
			t.Errorf("limit %d: picking up: made medical %t, released %t", limit, later.heater.PickingUp(), released.heater.PickingUp())
		}
	}
}

func TestAHomeThatMissesItsTakeOverDrawsOnlyWhatIsBooked(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newStandingStreet(t)
	r.cutPower(120, r.homes...)
	r.metered(45, streetOther)
	missing := r.homes[:4]
	for _, h := range missing {
		h.deaf = true
	}
	for range 4 * 60 {
		r.metered(1, streetOther)
		var draft ledger.Draft
		l := &r.state.Transformers[0].Ledger
		draft.Open(l, l.Headroom, nil, r.minute(-1), r.minute(1))
		for i, h := range missing {
			if h.heater.PickingUp() && !slices.ContainsFunc(draft.AppendCharge(nil, i), func(s ledger.Span) bool { return s.Granted >= h.power }) {
				t.Fatalf("%s drew %d W that was not booked", h.id, h.power)
			}
		}
	}
	if len(r.refused) > 0 {
		t.Errorf("the ledger refused %v", r.refused)
	}
	r.checkReplicas()
}

// A device may hold its old caps or the plan that repeats its pickup's turns. On a street with little other load, the two came to more than the limit.
func TestTakingOverFromPickupsNeverCommitsMoreThanTheLimit(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const other, limit = 3_000, 42_000
	r := newRig(t, 1, 20)
	r.each(r.upgrade)
	r.setLimit(limit)
	r.metered(45, other)
	r.protect(r.standingOrder())
	r.metered(6*60, other)
	r.cutPower(90, r.homes...)
	for range 100 {
		r.metered(1, other)
		r.checkHeadroom()
	}
	held := map[string][]*protocol.Plan{}
	for _, e := range r.entries(0, "", "") {
		switch e.Kind {
		case schema.EntryAck:
			held[e.Device] = slices.DeleteFunc(held[e.Device], func(p *protocol.Plan) bool { return p.Version < e.Version })
		case schema.EntryPlan:
			held[e.Device] = append(held[e.Device], e.Plan)
		}
		for m, now := protocol.Minute(0), protocol.InstantOf(e.At).Minute(); m < 6*60; m++ {
			var granted protocol.Watts
			for _, plans := range held {
				var most protocol.Watts
				for _, plan := range plans {
					most = max(most, plan.Caps.At(now+m))
				}
				granted += most
			}
			if committed := e.Headroom.At(now + m); max(granted, committed) > limit {
				t.Fatalf("at %v, %d minutes ahead, %d W is committed and %d W granted", e.At, m, committed, granted)
			}
		}
	}
	if r.pickingUp() > 0 || len(r.refused) > 0 {
		t.Errorf("%d homes are still picking up, and the ledger refused %v", r.pickingUp(), r.refused)
	}
}
