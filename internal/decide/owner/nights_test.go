package owner_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

var (
	nights     = flag.Uint64("nights", 40, "how many protected nights to run")
	firstNight = flag.Uint64("first-night", 1, "the seed of the first")
)

// Each seed mixes orders, limits, events, outages, lost links and restores with changes of every kind. nightchecks_test.go has what must hold.
func TestProtectedNights(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for seed := *firstNight; seed < *firstNight+*nights; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			newProtectedNight(t, seed).play()
		})
	}
}

func TestNightsThatOnceFailed(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for fault, seeds := range map[string][]uint64{
		"an ending was fitted without its pickups":        {100344, 100749, 101803, 201754},
		"a take-over was checked without the passed peak": {200507},
		"a tighter floor did not fit":                     {400817},
		"turns were forbidden in a cancelled cut":         {400489},
		"a restore forgot that turns rest on supply":      {200954},
		"turns before an event were taken for a recovery": {201647},
	} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(fault, " ", seed), func(t *testing.T) {
				t.Parallel()
				newProtectedNight(t, seed).play()
			})
		}
	}
}

// protectedNight is a street on which anything may happen, and what its operator knows.
type protectedNight struct {
	*rig
	dice         *rand.Rand
	limit, rated protocol.Watts
	orders       []protection.Order
	events       []shard.Order
	ids          uint32
	backup       *shard.State
	backupRecord store
	// heldUntil is when the last home of an order that has ended should be free, and disturbedUntil when the limit should hold again.
	heldUntil, disturbedUntil protocol.Minute
	// supplyLost means that a battery may have stopped with no booking.
	supplyLost bool
	// inTouchFrom is when each home last had its link back, or had anything changed.
	inTouchFrom map[*home]protocol.Minute
	// mends has what ends each fault that is under way.
	mends map[string]func()
}

func oneOf[T any](dice *rand.Rand, choices ...T) T { return choices[dice.IntN(len(choices))] }

func newProtectedNight(t *testing.T, seed uint64) *protectedNight {
	n := &protectedNight{rig: newRig(t, 1, 20), dice: rand.New(rand.NewPCG(seed, 57)), inTouchFrom: map[*home]protocol.Minute{}, mends: map[string]func(){}}
	for _, h := range n.homes[:oneOf(n.dice, 0, 10, 20, 20)] {
		n.upgrade(h)
	}
	switch n.limit = oneOf[protocol.Watts](n.dice, 54_000, 62_000, 90_000); n.dice.IntN(3) {
	case 0:
		n.addBatteries(n.homes[:16])
		n.limit -= 14_000
	case 1:
		n.addBatteries(n.homes[:2])
		n.addAppliances(grid.WaterHeater, n.homes[8:12])
		n.addAppliances(grid.CarCharger, n.homes[9:11])
		n.limit += 8000
	}
	n.metered(24*60+n.dice.IntN(240), streetOther)
	n.rated = n.limit
	n.setLimit(n.limit)
	n.plugIn(oneOf(n.dice, 8000.0, 30_000))
	n.backUp()
	return n
}

func (n *protectedNight) play() {
	actions := []func() string{
		n.giveOrder, n.endOrder, n.callEvent, n.endEvent, n.exclude, n.tightenFloor, n.override, n.derate,
		n.toggleFreeze, n.toggleLinks, n.togglePower, n.newOwner, n.restore,
	}
	// Some come often, and the others never.
	n.dice.Shuffle(len(actions), func(i, j int) { actions[i], actions[j] = actions[j], actions[i] })
	actions = actions[:oneOf(n.dice, 2, 4, 7, len(actions))]
	n.Log(n.minute(0), n.giveOrder(), "under", n.limit)
	for range 12 {
		n.watch(oneOf(n.dice, 1, 5, 15, 45, 90))
		if did := oneOf(n.dice, actions...)(); did != "" {
			n.Log(n.minute(0), did)
		}
	}
	n.watch(60)
	for _, fault := range []string{"power", "links", "freeze"} {
		n.mend(fault)
	}
	n.watch(180)
	n.checkReplicas()
}

func (n *protectedNight) disturb(minutes protocol.Minute) {
	n.disturbedUntil = max(n.disturbedUntil, n.minute(minutes))
}

func (n *protectedNight) giveOrder() string {
	n.ids++
	order := protection.Order{ID: protection.ID(n.ids), From: n.minute(oneOf[protocol.Minute](n.dice, 0, 0, 0, 120)), Until: protection.Standing}
	if n.dice.IntN(3) == 0 {
		order.Until = order.From + oneOf[protocol.Minute](n.dice, 90, 300)
		n.heldUntil = max(n.heldUntil, order.Until+protocol.Horizon/2)
	}
	if n.dice.IntN(4) == 0 {
		order.Limit = 41_000
	}
	n.orders = append(slices.Clone(n.orders), order)
	n.protect(n.orders...)
	return fmt.Sprint("order ", order)
}

func (n *protectedNight) endOrder() string {
	if len(n.orders) == 0 {
		return ""
	}
	n.orders, n.heldUntil = n.orders[1:], max(n.heldUntil, n.minute(150))
	n.protect(n.orders...)
	return "the oldest order ends"
}

func (n *protectedNight) callEvent() string {
	n.ids++
	order := n.order(protocol.EventID(n.ids))
	order.Start = n.minute(oneOf[protocol.Minute](n.dice, 10, 60, 200, 640))
	order.End, order.AskPerHome = order.Start+oneOf[protocol.Minute](n.dice, 30, 120), oneOf[protocol.Watts](n.dice, 200, 1000)
	reply := n.replies[n.send(owner.Request{Reserve: &order})]
	if reply.Offer == nil || reply.Offer.Firm == 0 {
		n.send(owner.Request{Change: &shard.Verdict{Stage: shard.Refused, Order: order}})
		return "a call is refused"
	}
	n.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	n.events = append(n.events, order)
	return fmt.Sprint("event ", order.Event, " from ", order.Start, " until ", order.End)
}

func (n *protectedNight) endEvent() string {
	if n.events = slices.DeleteFunc(n.events, func(e shard.Order) bool { return e.End <= n.minute(0) }); len(n.events) == 0 {
		return n.callEvent()
	}
	n.endCut(n.events[0])
	n.events = n.events[1:]
	return "the oldest event ends"
}

func (n *protectedNight) anyHome() *home {
	h := oneOf(n.dice, n.homes...)
	n.inTouchFrom[h] = n.minute(0)
	return h
}

func (n *protectedNight) exclude() string {
	h, how := n.anyHome(), oneOf(n.dice, "medical", "opt-out", "removal", "release")
	exclusions[how](n.rig, h)
	n.supplyLost = n.supplyLost || how == "release" || how == "medical"
	n.disturb(180)
	return how + " " + h.id
}

func (n *protectedNight) tightenFloor() string {
	h := n.anyHome()
	n.edit(h, func(row *grid.Home) { row.FloorBelow = 100 })
	return "floor " + h.id
}

func (n *protectedNight) override() string {
	h := n.anyHome()
	h.heater.Override(n.timer(), 0)
	n.disturb(180)
	return "override " + h.id
}

func (n *protectedNight) derate() string {
	n.limit = n.rated - oneOf[protocol.Watts](n.dice, 0, 100, 5000)
	n.setLimit(n.limit)
	n.disturb(60)
	return fmt.Sprint("limit ", n.limit)
}

// mend ends a fault, and reports whether it was under way.
func (n *protectedNight) mend(fault string) bool {
	end := n.mends[fault]
	if end != nil {
		delete(n.mends, fault)
		end()
		n.unsettle()
		n.Log(n.minute(0), fault, "mended")
	}
	return end != nil
}

// unsettle gives the dispatcher time to catch up.
func (n *protectedNight) unsettle() {
	n.each(func(h *home) { n.inTouchFrom[h] = n.minute(0) })
	n.heldUntil = max(n.heldUntil, n.minute(170))
	n.disturb(360)
}

func (n *protectedNight) toggleFreeze() string {
	if n.mend("freeze") {
		return ""
	}
	n.freeze()
	n.mends["freeze"] = func() { n.change(&shard.Freeze{}) }
	return "freeze"
}

func (n *protectedNight) link(homes []*home, batteries []*battery, up bool) {
	for _, h := range homes {
		h.deaf, h.mute = !up, !up
	}
	for _, b := range batteries {
		b.away = !up
	}
}

func (n *protectedNight) toggleLinks() string {
	if n.mend("links") || n.mends["power"] != nil {
		return ""
	}
	homes, batteries := n.homes[:oneOf(n.dice, 3, 10, 20)], n.batteries[:len(n.batteries)*n.dice.IntN(2)/2]
	n.link(homes, batteries, false)
	n.mends["links"] = func() { n.link(homes, batteries, true) }
	return fmt.Sprint(len(homes), " homes and ", len(batteries), " batteries lose their links")
}

func (n *protectedNight) togglePower() string {
	if n.mend("power") || n.mends["links"] != nil {
		return ""
	}
	restore := n.losePower(n.homes...)
	n.link(nil, n.batteries, false)
	n.mends["power"] = func() {
		restore()
		n.link(nil, n.batteries, true)
		n.heldUntil = max(n.heldUntil, n.minute(protocol.LongestPickup))
	}
	return "the power fails"
}

func (n *protectedNight) newOwner() string {
	n.failOver()
	n.backUp()
	n.heldUntil = max(n.heldUntil, n.minute(150))
	return "a failover and a backup"
}

func (n *protectedNight) backUp() {
	n.backup, n.backupRecord = roundTrip(n, n.state), maps.Clone(n.record)
}

func (n *protectedNight) restore() string {
	generation := n.state.Generation + 1
	n.state, n.follower = roundTrip(n, n.backup), roundTrip(n, n.backup)
	n.record = maps.Clone(n.backupRecord)
	clear(n.loans)
	n.failOver()
	n.change(&shard.Restore{Generation: generation})
	n.change(&shard.Freeze{Frozen: n.mends["freeze"] != nil})
	n.orders, n.events = n.state.Protections, nil
	n.unsettle()
	n.heldUntil = max(n.heldUntil, n.minute(150+ledger.LongestCatchUp)) // what homes owe under lost plans is charged high
	return "a restore"
}
