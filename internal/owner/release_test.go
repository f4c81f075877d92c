package owner_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/grid"
	"northmere.example/rebound/internal/shard"
	"northmere.example/rebound/protocol"
)

// roomForPumps is what the transformer of newRecoveringRig can carry beside its other load.
const roomForPumps = 12 * pump

// newRecoveringRig has twenty cold homes on a tight transformer, ten minutes after a cut of two hours.
func newRecoveringRig(t *testing.T) *rig {
	r := newRig(t, 1, 20)
	r.setLimit(66_000)
	r.run(120)
	order := r.order(1)
	order.End += 60
	r.reserve(order)
	r.change(&shard.Release{Order: order})
	r.run(140)
	return r
}

func (r *rig) setLimit(limit protocol.Watts) {
	row := r.state.Transformers[0].Transformer
	row.Limit = limit
	r.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{row}}})
}

func (r *rig) release(homes ...*home) {
	for _, h := range homes {
		r.change(&shard.FreeHome{Home: h.id})
	}
}

func TestMassReleaseWarmsEveryHomeWithoutOverload(t *testing.T) {
	for _, released := range []int{8, 12, 16, 20} {
		r := newRecoveringRig(t)
		homes := r.homes[:released]
		r.release(homes...)
		r.run(1)
		if i := slices.IndexFunc(homes, func(h *home) bool { return h.power == 0 && h.indoor < 20.5 }); i >= 0 {
			t.Errorf("of %d homes released, %s is cold and not heating a minute later", released, homes[i].id)
		}
		r.run(3) // new plans take this long to apply
		if peak := r.peakQuarterHour(4 * 60); peak > roomForPumps || len(r.refused) > 0 {
			t.Errorf("with %d homes released the street drew %d W, and the ledger refused %v", released, peak, r.refused)
		}
		if i := slices.IndexFunc(homes, func(h *home) bool { return h.indoor < 20.3 }); i >= 0 {
			t.Errorf("of %d homes released, %s is at %.2f °C four hours later", released, homes[i].id, homes[i].indoor)
		}
	}
}

func TestHomeReleasedAloneIsNeverHeldAgain(t *testing.T) {
	r := newRecoveringRig(t)
	h := r.held()
	r.each(func(other *home) { other.deaf, other.mute = other != h, other != h })
	r.setLimit(60_000)
	r.release(h)
	for range 4 * 60 {
		if r.run(1); h.heater.Mode() != protocol.ModeNormal {
			t.Fatalf("it holds %v", h.heater.Plan())
		}
	}
}

func TestCatchingUpIsTakenFromTheHeadroom(t *testing.T) {
	reserve := func(released int) protocol.Watts {
		r := newRecoveringRig(t)
		r.release(r.homes[:released]...)
		r.run(2)
		_, reserve, _ := r.state.Transformers[0].Ledger.Headroom.Parts(r.minute(10))
		return reserve
	}
	// Each pump draws about 1.6 kW more than normal, and a few of the homes are warm already.
	if none, some := reserve(0), reserve(8); some < none+6000 {
		t.Errorf("the reserve is %d W with eight homes catching up, and %d W with none", some, none)
	}
}

func TestReleasedHomesThatCannotTakeTurnsRaiseAnAlarm(t *testing.T) {
	r := newRecoveringRig(t)
	r.release(r.homes...)
	if r.run(10); r.alarmed("over_by_overrides", "t0") {
		t.Error("the alarm is raised while they take turns")
	}
	r = newRecoveringRig(t)
	r.change(&shard.Freeze{Frozen: true})
	r.release(r.homes...)
	if r.run(10); !r.alarmed("over_by_overrides", "t0") {
		t.Error("the alarm is not raised in a freeze")
	}
}

func TestReleasedHomesAreNotHeldWhereTurnsWouldChillThem(t *testing.T) {
	r := newRecoveringRig(t)
	r.release(r.homes...)
	r.run(10)
	r.setLimit(50_000)
	r.run(3 * 60)
	if i := slices.IndexFunc(r.homes, func(h *home) bool { return h.indoor < 20.3 }); i >= 0 {
		t.Errorf("%s is at %.2f °C", r.homes[i].id, r.homes[i].indoor)
	}
}

func TestPacedHomesLeaveOnceTheyHaveCaughtUp(t *testing.T) {
	r := newRecoveringRig(t)
	r.release(r.homes...)
	r.run(10)
	r.setLimit(120_000)
	if r.run(7 * 60); r.armed() > 0 {
		t.Errorf("%d homes are held seven hours after there was room for all", r.armed())
	}
}

func TestPacedHomeThatBecomesMedicalIsFreed(t *testing.T) {
	r := newRecoveringRig(t)
	r.release(r.homes...)
	r.run(10)
	h := r.held()
	row := r.state.FindHome(h.id).Home
	row.Medical = true
	r.change(&shard.Enrol{Fleet: grid.Fleet{Homes: []grid.Home{row}}})
	if r.run(15); h.heater.Mode() != protocol.ModeNormal {
		t.Errorf("it holds %v", h.heater.Plan())
	}
}
