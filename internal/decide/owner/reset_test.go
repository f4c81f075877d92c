package owner_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestOverridesOutlastAFactoryResetThatNobodyAnnounced(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.call(1)
	r.run(20)
	h := r.held()
	for want := 1; want <= 3; want++ {
		h.heater.Override(r.timer(), r.minute(60))
		r.run(1)
		r.failOver()
		r.run(1)
		got := 0
		for _, e := range r.entries(0, h.id, schema.EntryNote) {
			if e.Note.Kind == protocol.NoteOverride {
				got++
			}
		}
		if got != want {
			t.Fatalf("the record has %d overrides after %d resets", got, want-1)
		}
		h.store = device.RAMStore{}
		r.boot(h)
	}
}

func TestAnAnnouncedResetEndsNoOverrideOrRelease(t *testing.T) {
	t.Parallel()
	override := func(r *rig, h *home) { h.heater.Override(r.timer(), 0) }
	release := func(r *rig, h *home) { r.change(&shard.FreeHome{Home: h.id, Force: true}) }
	for name, c := range map[string]struct {
		after int
		free  func(*rig, *home)
		wiped bool
	}{
		"overridden before the cut":         {1, override, true},
		"overridden in the cut":             {20, override, true},
		"overridden, and never truly reset": {20, override, false},
		"released before the cut":           {1, release, true},
		"released in the cut":               {20, release, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 20)
			order := r.order(1)
			order.AskPerHome = 10_000
			r.decide(order)
			r.run(c.after)
			h := r.homes[slices.IndexFunc(r.homes, func(h *home) bool { return h.heater.Plan() != nil })]
			c.free(r, h)
			r.run(1)
			until := r.state.Devices[r.slot(h)].OverriddenUntil
			if c.wiped {
				h.store = device.RAMStore{}
				r.boot(h)
			}
			r.change(&shard.Revoke{Device: h.device, Reset: true})
			if got := r.state.Devices[r.slot(h)].OverriddenUntil; got != until || until < order.End {
				t.Errorf("it was free until %d, and now until %d", until, got)
			}
			for r.minute(0) < order.End {
				r.run(1)
				if plan := h.heater.Plan(); h.heater.Mode() == protocol.ModePlan && plan.Caps.At(r.minute(0)) != protocol.Free {
					t.Fatalf("%d minutes into the cut it is held by %+v", r.minute(0)-order.Start, plan)
				}
			}
			if status := r.view(owner.Query{EventStatus: 1}).EventStatus; status.Homes.Overriding != 1 || !status.Outstanding.InForce() {
				t.Errorf("the event has %+v and %+v", status.Homes, status.Outstanding)
			}
		})
	}
}

func TestAnOverrideOutlastsTheThermostatThatItWasMadeOn(t *testing.T) {
	t.Parallel()
	c := &twoShards{rig: newRig(t, 1, 20), other: newRig(t, 0, 0), drawn: map[*home]float64{}, version: 100}
	c.order = c.rig.order(1)
	c.order.AskPerHome = 10_000
	c.decide(c.order)
	c.run(15)
	h := c.held()
	h.heater.Override(c.timer(), 0)
	c.run(1)
	successor := c.replace(h)
	for c.minute(0) < c.order.End {
		if c.run(1); successor.heater.Mode() == protocol.ModePlan {
			t.Fatalf("%d minutes into the cut, the new one is held by %+v", c.minute(0)-c.order.Start, successor.heater.Plan())
		}
	}
	if overriding := c.view(owner.Query{EventStatus: 1}).EventStatus.Homes.Overriding; overriding != 1 {
		t.Errorf("%d homes overrode", overriding)
	}
}

func TestACancelHoldsNoOverriddenHomeThatWasResetUnannounced(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for name, c := range map[string]struct {
		obstacle      string
		before, after int // the minutes between the reset and the cancel, and then until it must be free
	}{
		"found out first":               {"healthy", 20, 0},
		"overtaken by the cancel":       {"healthy", 0, 2},
		"overtaken by a cancel, frozen": {"frozen", 0, 2},
	} {
		r := newRig(t, 1, 20)
		r.setLimit(70_000)
		r.run(120)
		order := r.admit(1, 10, 120, 1500)
		r.run(20)
		h := r.held()
		h.heater.Override(r.timer(), 0)
		r.run(23 - c.before)
		until := r.state.Devices[r.slot(h)].OverriddenUntil
		obstacles[c.obstacle](r)
		h.store = device.RAMStore{}
		r.boot(h)
		r.run(c.before)
		r.endCut(order)
		for r.run(c.after); r.minute(0) < until; r.run(1) {
			if h.heater.Mode() == protocol.ModePlan {
				t.Fatalf("%s: with %d minutes of its override to go, it follows %+v", name, until-r.minute(0), h.heater.Plan())
			}
		}
	}
}
