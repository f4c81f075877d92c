package owner_test

import (
	"errors"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// coldest returns some homes, those that are to be held off longest first.
func (r *rig) coldest(n int) []*home {
	homes := slices.Clone(r.homes)
	slices.SortStableFunc(homes, func(a, b *home) int {
		return int(b.heldOff(r.minute(0), r.minute(120)) - a.heldOff(r.minute(0), r.minute(120)))
	})
	return homes[:n]
}

func (r *rig) flagMedical(homes ...*home) {
	for _, h := range homes {
		r.edit(h, func(row *grid.Home) { row.Medical = true })
	}
}

func (r *rig) requireUncapped(homes ...*home) {
	r.Helper()
	for _, h := range homes {
		if plan := h.heater.Plan(); plan != nil && (plan.End() > r.minute(shard.Notice) || plan.Fallback.Until > 0) {
			r.Errorf("%s holds %v", h.id, plan)
		}
	}
}

func TestMedicalHomeGetsNoCapAndNoFallback(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	eachObstacle(t, func(_ *testing.T, r *rig, _ shard.Order, obstruct func()) {
		r.run(70)
		obstruct()
		homes := r.coldest(2)
		r.flagMedical(homes...)
		r.run(2)
		r.requireUncapped(homes...)
		// A lift waits for nothing, so it may overtake the one wave that is on its way.
		if len(r.refused) > 0 && errors.Is(r.refused[0].Err, shard.ErrStale) {
			r.refused = r.refused[1:]
		}
	})
}

func TestMedicalHomesAreLiftedOneAMinuteWhereThereIsNoRoom(t *testing.T) {
	t.Parallel()
	r, _ := newStreet(t, 66_000)
	r.run(140)
	r.freeze()
	homes := r.coldest(5)
	r.each(func(h *home) { h.mute, h.deaf = !slices.Contains(homes, h), !slices.Contains(homes, h) })
	r.run(2)
	r.setLimit(5000)
	r.flagMedical(homes...)
	free := func() int {
		return len(slices.DeleteFunc(slices.Clone(homes), func(h *home) bool { return h.heldOff(r.minute(shard.Notice), r.minute(600)) > 0 }))
	}
	for range 5 {
		before := free()
		if r.run(1); free() > before+1 {
			t.Errorf("%d homes were lifted in a minute", free()-before)
		}
	}
	r.run(1)
	r.requireUncapped(homes...)
	if overrides := r.entries(0, homes[0].id, schema.EntryAction); len(overrides) > 0 {
		t.Errorf("the record has %v", overrides)
	}
}

func TestWithdrawalsReachHomesOnSlowLinks(t *testing.T) {
	t.Parallel()
	r, order := newStreet(t, 100_000)
	r.run(45)
	r.freeze()
	homes := r.coldest(2)
	for _, h := range homes {
		h.lag = 200 * protocol.Second
	}
	r.flagMedical(homes[0])
	r.edit(homes[1], func(row *grid.Home) { row.OptOuts = grid.Spans{{From: order.Start, Until: order.End}} })
	r.run(20)
	r.requireUncapped(homes[0])
	if left := r.outstanding(schema.OutstandingQuery{}); !left.InForce() || homes[1].heldOff(r.minute(0), order.End) > 0 {
		t.Errorf("outstanding: %+v; the home that opted out holds %v", left, homes[1].heater.Plan())
	}
}

func TestUndoneDeratingGivesItsRoomBackInAFreeze(t *testing.T) {
	t.Parallel()
	r, order := newStreet(t, 100_000)
	r.run(50)
	r.freeze()
	r.setLimit(10_000)
	r.run(2)
	r.setLimit(100_000)
	h := r.coldest(1)[0]
	r.edit(h, func(row *grid.Home) { row.OptOuts = grid.Spans{{From: order.Start, Until: order.End}} })
	if r.run(1); h.heldOff(r.minute(shard.Notice), r.minute(600)) > 0 {
		t.Errorf("it holds %v", h.heater.Plan())
	}
}

// newStreetOnStrips is newStreet in mid-cut, with heat pumps that draw twice their rating because only their strips run.
func newStreetOnStrips(t *testing.T, limit protocol.Watts) (*rig, shard.Order) {
	r := newSilentRig(t, 1, 20)
	var fleet grid.Fleet
	r.each(func(h *home) {
		h.strips = 2 * pump
		r.boot(h)
		fleet.Devices = append(fleet.Devices, grid.Device{ID: h.device, Home: h.id, Kind: grid.HeatPump, Rated: pump, Strips: h.strips})
	})
	r.change(&shard.Enrol{Fleet: fleet})
	r.setLimit(limit)
	r.run(240)
	order := r.admit(1, 5, 90, 3000)
	r.run(45)
	r.freeze()
	return r, order
}

func TestWithdrawalGivesNoTurnTooSmallForTheStrips(t *testing.T) {
	t.Parallel()
	r, order := newStreetOnStrips(t, 200_000)
	r.endCut(order)
	r.run(5)
	r.each(func(h *home) {
		if plan := h.heater.Plan(); plan != nil && slices.ContainsFunc(plan.Caps, func(s protocol.Step) bool { return 0 < s.Watts && s.Watts < h.strips }) {
			t.Fatalf("%s holds %v", h.id, plan)
		}
	})
}

// releaseAll asks for each home's release, with no force.
func (r *rig) releaseAll() {
	r.each(func(h *home) { r.send(owner.Request{Change: &shard.FreeHome{Home: h.id}}) })
	r.run(int(shard.Notice) + 1)
}

func TestReleasesAreCheckedAgainstWhatHomesReallyDraw(t *testing.T) {
	t.Parallel()
	const limit = 125_000
	r, _ := newStreetOnStrips(t, limit)
	r.releaseAll()
	if peak, room := r.peakQuarterHour(30), limit-66_000+roomForPumps; peak > room {
		t.Errorf("the homes drew %d W, with room for %d W", peak, room)
	}
}

func TestReleasesCountOnNoExcludedNeighbourToYield(t *testing.T) {
	t.Parallel()
	r, order := newStreet(t, 72_000)
	r.run(80)
	r.freeze()
	for _, h := range r.coldest(8) {
		r.edit(h, func(row *grid.Home) { row.OptOuts = grid.Spans{{From: order.Start, Until: order.End}} })
	}
	r.run(5)
	r.releaseAll()
	if peak := r.peakQuarterHour(30); peak > 6000+roomForPumps+pump {
		t.Errorf("the homes drew %d W", peak)
	}
}

func TestEarlierReleasesOfHomesThatWereNeverHeldTakeNoRoom(t *testing.T) {
	t.Parallel()
	r, _ := newStreetWithNotice(t, 72_000, 12)
	r.release(r.homes[:14]...)
	r.run(100)
	h := r.held()
	if err := r.replies[r.send(owner.Request{Change: &shard.FreeHome{Home: h.id}})].Err; err != nil {
		t.Error(err)
	}
}

func TestReleasedHomeStaysOutWithANewThermostat(t *testing.T) {
	t.Parallel()
	r, _ := newStreet(t, 100_000)
	r.run(35)
	r.release(r.homes[0])
	next := &home{id: "h0", device: "next", indoor: 21}
	r.boot(next)
	r.homes = append(r.homes, next)
	r.change(&shard.Enrol{Fleet: grid.Fleet{Devices: []grid.Device{{ID: next.device, Home: next.id, Kind: grid.HeatPump, Rated: pump}}}})
	if r.run(25); len(r.sent[next.device]) > 0 {
		t.Errorf("it was sent %v", r.sent[next.device][0])
	}
}

func TestNewOwnerCountsOnNoSilentNeighbourToYield(t *testing.T) {
	t.Parallel()
	released := func(silent bool) int {
		r, _ := newStreet(t, 66_000)
		r.run(139)
		for _, h := range r.homes[:8] {
			h.mute, h.deaf = silent, silent
		}
		r.run(2)
		r.failOver()
		return len(slices.DeleteFunc(slices.Clone(r.homes[8:]), func(h *home) bool {
			return r.replies[r.send(owner.Request{Change: &shard.FreeHome{Home: h.id}})].Err != nil
		}))
	}
	if inTouch, silent := released(false), released(true); silent >= inTouch || silent == 0 {
		t.Errorf("%d homes were released beside neighbours in touch, and %d beside silent ones", inTouch, silent)
	}
}

func TestOtherLoadThatRisesInAFreezeReachesTheLedger(t *testing.T) {
	t.Parallel()
	r, _ := newStreet(t, 100_000)
	r.run(40)
	r.freeze()
	const other = 60_000
	for range 25 {
		r.run(1)
		load := other + protocol.Watts(r.random.IntN(2000))
		r.each(func(h *home) { load += h.power })
		r.owner.Meter(r.now, grid.MeterReading{Transformer: "t0", End: r.now, Interval: protocol.OneMinute, Load: load})
	}
	if committed, _, _ := r.state.Transformers[0].Ledger.Headroom.Parts(r.minute(5)); committed < other*8/10 {
		t.Errorf("the ledger has %d W of other load", committed)
	}
}
