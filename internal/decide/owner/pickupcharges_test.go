package owner_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// checkPickups compares the ledger's count of pickups with what the devices are doing. All but the silent ones must have been in touch for two minutes.
func (r *rig) checkPickups() {
	r.Helper()
	var draft ledger.Draft
	l := &r.state.Transformers[0].Ledger
	draft.Open(l, l.Headroom, nil, r.minute(0), r.minute(1))
	for i, h := range r.homes {
		a := &l.Accounts[i]
		if h.heater.PickingUp() && h.heater.Demand().Limit > draft.AppendCharge(nil, i)[0].Granted {
			r.Fatalf("%s has a turn that is not charged, in the pickup %+v", h.id, a.Pickup)
		}
		if sure := a.PickupEnd() > r.minute(4) && !a.Pickup.Presumed(); !h.mute && sure && !h.heater.PickingUp() {
			r.Fatalf("%s is in no pickup, and a plan could take over its turns unchecked", h.id)
		}
	}
}

// newSmallStandingStreet has eight homes with schedules, and room for five turns.
func newSmallStandingStreet(t *testing.T) *rig {
	r := newRig(t, 1, 8)
	r.each(r.upgrade)
	r.setLimit(smallOther + 5*pump + pump/2)
	r.metered(45, smallOther)
	r.protect(r.standingOrder())
	if r.metered(60, smallOther); r.standingBy() < len(r.homes) {
		t.Fatalf("only %d homes have schedules", r.standingBy())
	}
	return r
}

const smallOther protocol.Watts = 4000

func (r *rig) checkPickupsFor(minutes int) {
	r.Helper()
	for range minutes {
		r.metered(1, smallOther)
		r.checkPickups()
	}
}

func (r *rig) restart(h *home) {
	var err error
	if h.heater, err = device.NewHeater(h.heater.Thermostat.Spec, device.Boot{Timer: r.timer(), Tick: tick, Store: &h.store, Memory: h.store.Memory}); err != nil {
		r.Fatal(err)
	}
}

func TestTheLedgerCountsThePickupsThatDevicesAreIn(t *testing.T) {
	t.Parallel()
	seeds := uint64(12)
	if testing.Short() {
		seeds = 2
	}
	for seed := range seeds {
		r, random := newSmallStandingStreet(t), rand.New(rand.NewPCG(seed, 71))
		anyHome := func() *home { return r.homes[random.IntN(len(r.homes))] }
		anyHome().misreport = func(report *protocol.Report) { report.Fault = protocol.FaultDisobeys }
		for range 3 {
			r.metered(2, smallOther)
			// The override's note may go before the outage, or only with the outage's own.
			overriding := anyHome()
			overriding.mute = random.IntN(2) == 0
			overriding.heater.Override(r.timer(), r.minute(5))
			r.metered(1, smallOther)

			// A home that the records put on this transformer may be on another, and keep its power.
			spared, cut := anyHome(), slices.Clone(r.homes)
			if random.IntN(2) == 0 {
				cut = slices.DeleteFunc(cut, func(h *home) bool { return h == spared })
			}
			minutes := 5 + random.IntN(60)
			if until := overriding.store.Memory.OverrideUntil - r.minute(0); until < 300 && random.IntN(2) == 0 {
				minutes = int(until) + 5
			}
			r.cutPower(minutes, cut...)
			spared.deaf, spared.mute = true, true
			r.metered(3, smallOther)
			r.checkPickupsFor(10)

			if h := anyHome(); h != spared {
				r.restart(h)
			}
			r.metered(2, smallOther)
			r.checkPickupsFor(10 + random.IntN(70))
			r.each(func(h *home) { h.deaf, h.mute = false, false })
		}
		r.checkReplicas()
	}
}

func TestAHomeThatWasOnceOverriddenIsStillTakenOver(t *testing.T) {
	t.Parallel()
	r := newSmallStandingStreet(t)
	h := r.homes[0]
	h.heater.Override(r.timer(), r.minute(5))
	r.metered(int(h.store.Memory.OverrideUntil-r.minute(0))+20, smallOther)
	r.cutPower(5, r.homes...)
	if r.metered(1, smallOther); !h.heater.PickingUp() {
		t.Fatal("it began no pickup")
	}
	if r.metered(20, smallOther); h.heater.PickingUp() {
		t.Error("it was left to its schedule")
	}
}
