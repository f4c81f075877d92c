package owner_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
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
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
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
		r.send(owner.Request{Change: &shard.FreeHome{Home: h.id, Force: true}})
	}
}

func TestReleasedHomesAreMadeRoomForOrElseRaiseAnAlarm(t *testing.T) {
	t.Parallel()
	for released, overloads := range map[int]bool{8: false, 16: true} {
		r := newRig(t, 1, 20)
		r.setLimit(66_000)
		r.run(120)
		r.call(1)
		r.run(70)
		r.release(r.homes[:released]...)
		r.run(5)
		alarmed := r.alarmed("over_by_overrides", "t0")
		if peak := r.peakQuarterHour(60); peak > roomForPumps != overloads || alarmed != overloads {
			t.Errorf("with %d homes released they drew %d W, and the alarm is raised: %v", released, peak, alarmed)
		}
	}
}

func TestReleasedHomesAreNeverHeldAgain(t *testing.T) {
	t.Parallel()
	r := newRecoveringRig(t)
	r.release(r.homes...)
	for range 4 * 60 {
		if r.run(1); slices.ContainsFunc(r.homes, func(h *home) bool { return h.heater.Mode() != protocol.ModeNormal }) {
			t.Fatal("a released home is held")
		}
	}
}

func TestHomeReleasedAloneIsNeverHeldAgain(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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

func TestAHomeReleasedInTheCutIsMarkedInSettlement(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	order := r.call(1)
	r.run(30)
	inCut := r.held()
	r.release(inCut)
	r.run(int(order.End-r.minute(0)) + 3)
	r.release(r.homes...)
	r.run(3)
	var marked []string
	for _, row := range r.view(owner.Query{Settlement: 1}).Settlement {
		if row.Overrode {
			marked = append(marked, row.Home)
		}
	}
	if !slices.Equal(marked, []string{inCut.id}) {
		t.Errorf("%v are marked, and only %s was released in the cut", marked, inCut.id)
	}
}

// The homes catch up for hours, and their neighbours' plans end meanwhile on a transformer that their normal draw all but fills.
func TestAReleaseIsNotRefusedForLoadThatCanStillBePutOff(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newMeteredStreet(t, 90_000, 180)
	r.metered(60, usualOther)
	for _, h := range r.homes[:3] {
		h.heater.Override(r.timer(), 0)
	}
	r.metered(320, usualOther)
	r.setLimit(50_000)
	r.metered(10, usualOther)
	for _, h := range r.homes[16:] {
		if err := r.replies[r.send(owner.Request{Change: &shard.FreeHome{Home: h.id}})].Err; err != nil && err.Code != shard.NoPlan {
			t.Fatal(err.Message)
		}
	}
	if n := r.metered(3*60, usualOther); len(n.atFloor) > 0 || n.peak > 57_000+pump { // it reaches 57 kW with no event
		t.Errorf("%d homes ran at their floors, and the load reached %d W", len(n.atFloor), n.peak)
	}
}
