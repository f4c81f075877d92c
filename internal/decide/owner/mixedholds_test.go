package owner_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Every kind of order and fault meets every other. What homes are sent and store is judged by the orders alone, with nothing of the permit.
func TestMixedOrdersHoldHomesOnlyWithinTheirPermits(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for seed := *mixedFirst; seed < *mixedFirst+*mixedSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			watchHolds(t, seed)
		})
	}
}

// In this seed a recovering home leaves its permit 20 minutes after a cancel, with no command to say so.
func TestAHomeThatLeavesItsPermitByTimeAloneIsNoticed(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	watchHolds(t, 720245)
}

func watchHolds(t *testing.T, seed int) {
	w := &holdWatch{mix: newMix(t, seed), orders: map[protocol.EventID]shard.Order{}, judged: map[string]int{}, overlooked: map[string]int{}}
	if seed%2 == 0 {
		w.pool = 20_000
	}
	w.play()
	if w.checkReplicas(); t.Failed() {
		t.Log("\n" + strings.Join(w.story, "\n"))
	}
}

// holdWatch plays a mix with more kinds of act, and watches what holds its homes.
type holdWatch struct {
	*mix
	// orders has every admitted event as it last stood, even one that a restore has lost.
	orders map[protocol.EventID]shard.Order
	// protectedFrom is when the first order to protect began, or zero.
	protectedFrom protocol.Minute
	// judged counts, by device, the plans that have been checked.
	judged map[string]int
	// overlooked counts, by home, the minutes in a row for which it has been outside its permit and not outstanding.
	overlooked map[string]int
	// backup, unless it is nil, and backedUp are a state and its record.
	backup   *shard.State
	backedUp store
}

func (w *holdWatch) play() {
	if w.dice.IntN(3) == 0 {
		w.state.Level, w.follower.Level = wire.OldestRunning, wire.OldestRunning
	}
	thawed := func(act func()) func() {
		return func() {
			if !w.state.Frozen {
				act()
			}
		}
	}
	acts := []func(){
		thawed(w.callOne), thawed(w.callOne), thawed(w.series), thawed(w.amend), thawed(w.shed), w.revise, w.cancel, w.cancel, w.override,
		w.toggleProtection, w.outage, w.exclude, w.move, w.toggleFreeze, w.loseLinks, w.failOver, w.backUpOrRestore, w.finishUpgrade,
	}
	for w.callOne(); len(w.loads) < mixActive && !w.Failed(); {
		w.watch(int(w.upTo(2, 25)))
		acts[w.dice.IntN(len(acts))]()
	}
	w.each(func(h *home) { h.deaf, h.mute = false, false })
	w.watch(mixMinutes - len(w.loads))
	w.each(func(h *home) { // every cut is long over, and every home in touch
		if unmet := w.state.Unmet(w.slot(h), w.minute(0)); unmet.Any() && w.isOutstanding(h) && !w.Failed() {
			w.Errorf("%s is still outside its permit: %+v", h.id, unmet)
		}
	})
}

func (w *holdWatch) someHome() *home { return w.homes[w.dice.IntN(len(w.homes))] }

func (w *holdWatch) cancel() {
	if e := w.pick(); e != nil {
		w.tell("event %d is cancelled", e.Event)
		w.endCut(e.Order)
	}
}

func (w *holdWatch) toggleProtection() {
	if w.tell("protection changes"); len(w.state.Protections) > 0 {
		w.protect()
		return
	}
	if w.protectedFrom == 0 {
		w.protectedFrom = w.minute(0)
	}
	row := w.state.Transformers[0].Transformer
	row.Limit = min(row.Limit, 85_000)
	w.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{row}}})
	w.protect(protection.Order{ID: 1, From: w.minute(0), Until: protection.Standing})
}

func (w *holdWatch) outage() {
	w.tell("t0 loses its power")
	restore := w.losePower(w.homes[:mixHomes]...)
	w.watch(int(w.upTo(1, 30)))
	restore()
}

func (w *holdWatch) exclude() {
	h := w.someHome()
	w.tell("%s is excluded", h.id)
	optOut := grid.Spans{{From: w.minute(w.upTo(0, 200)), Until: w.minute(400)}}
	w.edit(h, []func(*grid.Home){func(row *grid.Home) { row.Medical = true }, func(row *grid.Home) { row.OptOuts = optOut }}[w.dice.IntN(2)])
}

func (w *holdWatch) move() {
	h, to := w.someHome(), fmt.Sprint("t", w.dice.IntN(mixStreets))
	w.tell("%s moves to %s", h.id, to)
	w.edit(h, func(row *grid.Home) { row.Transformer = to })
}

func (w *holdWatch) toggleFreeze() {
	w.change(&shard.Freeze{Frozen: !w.state.Frozen})
	w.tell("frozen: %v", w.state.Frozen)
}

func (w *holdWatch) loseLinks() {
	w.tell("some links fail, and the others return")
	w.each(func(h *home) { h.deaf = w.dice.IntN(8) == 0; h.mute = h.deaf })
}

func (w *holdWatch) finishUpgrade() {
	w.tell("the upgrade is finished")
	w.upgrading = true
}

// backUpOrRestore loses the shard's later plans and events. The control group's log has the changes to the events that are left.
func (w *holdWatch) backUpOrRestore() {
	if w.backup == nil {
		w.tell("a backup is made")
		w.backup, w.backedUp = roundTrip(w.rig, w.follower), maps.Clone(w.record)
		return
	}
	w.tell("the backup is restored")
	overrule := &shard.Overrule{Generation: w.state.Generation + 1}
	for _, e := range w.backup.Events {
		overrule.Verdicts = append(overrule.Verdicts, shard.Verdict{Order: w.state.Event(e.Event).Order, Stage: e.Stage})
	}
	w.backup.Apply(&shard.Command{At: w.now, Level: w.backup.Level, Change: overrule}, 0, 0)
	w.state, w.follower, w.record, w.backup = w.backup, w.backup, w.backedUp, nil
	clear(w.loans)
	w.failOver()
	w.change(new(shard.DateDoubt))
}

// watch lets minutes pass. Plans are judged by the orders that stood when they were sent.
func (w *holdWatch) watch(minutes int) {
	for _, e := range w.state.Events {
		if e.Stage == shard.Admitted {
			w.orders[e.Event] = e.Order
		}
	}
	w.each(w.checkLeftOut)
	w.each(w.checkSent)
	for ; minutes > 0 && !w.Failed(); minutes-- {
		w.run(1)
		w.loads = append(w.loads, [mixStreets]float64{})
		for i, h := range w.homes {
			w.checkLeftOut(h)
			if w.checkSent(h); (i+len(w.loads))%5 == 0 {
				w.checkStored(h)
			}
			w.checkNoticed(h)
		}
	}
}

// checkSent requires some order behind each minute in which a new plan holds a home off, if no earlier plan had a cap there.
func (w *holdWatch) checkSent(h *home) {
	sent := w.sent[h.device]
	for i := w.judged[h.device]; i < len(sent); i++ {
		for m := w.minute(0); m < sent[i].End(); m++ {
			capped := func(old *protocol.Plan) bool { return old.Caps.At(m) != protocol.Free }
			if sent[i].Caps.At(m) == 0 && !slices.ContainsFunc(sent[:i], capped) && !w.mayHold(h, sent[:i], m) {
				w.Errorf("in minute %d, %s is sent a hold for minute %d that no order allows: %+v", len(w.loads), h.id, m-w.began, *sent[i])
				return
			}
		}
	}
	w.judged[h.device] = len(sent)
}

// checkLeftOut requires that a home in an event's holdout is never sent a plan for it.
func (w *holdWatch) checkLeftOut(h *home) {
	for _, plan := range w.sent[h.device][w.judged[h.device]:] {
		for _, id := range plan.Events {
			if e := w.state.Event(id); e != nil && e.LeavesOut(h.id) && plan.CutEnd > e.Start && plan.Version.Generation() >= e.Generation {
				w.Errorf("in minute %d, %s is sent a plan for event %d, which leaves it out: %+v", len(w.loads), h.id, id, *plan)
			}
		}
	}
}

func (w *holdWatch) mayHold(h *home, earlier []*protocol.Plan, m protocol.Minute) bool {
	if w.protectedFrom != 0 && m >= w.protectedFrom {
		return true
	}
	// A home that has been under a plan has that to recover from, whatever has become of its event.
	if slices.ContainsFunc(earlier, func(old *protocol.Plan) bool { return 0 < old.Start() && old.Start() <= w.minute(0) }) {
		return true
	}
	for _, order := range w.orders {
		had := slices.ContainsFunc(earlier, func(old *protocol.Plan) bool { return slices.Contains(old.Events, order.Event) })
		if order.Start < order.End && order.Start-8*60 <= m && (had || w.state.InScope(&order, w.state.FindHome(h.id).Behind())) {
			return true
		}
	}
	return false
}

// checkNoticed requires a home that leaves its permit, even with no command to say so, to be freed or outstanding within five minutes.
func (w *holdWatch) checkNoticed(h *home) {
	unmet := w.state.Unmet(w.slot(h), w.minute(0))
	if !unmet.Any() || w.state.Devices[w.slot(h)].OverriddenUntil > w.minute(0) || w.isOutstanding(h) {
		delete(w.overlooked, h.id)
	} else if w.overlooked[h.id]++; w.overlooked[h.id] > 5 {
		w.Errorf("in minute %d, %s has been outside its permit for five minutes, and is not outstanding: %+v", len(w.loads), h.id, unmet)
	}
}

// checkStored holds the plan that a home follows against its page. A hold that a change has ruled out must be outstanding, and any other must have its true reason.
func (w *holdWatch) checkStored(h *home) {
	plan, soon := h.heater.Plan(), w.minute(shard.Notice)
	if plan == nil || plan.End() <= soon || w.state.Devices[w.slot(h)].OverriddenUntil > w.minute(0) {
		return
	}
	var standsUntil protocol.Minute
	for _, id := range plan.Events {
		if order := w.orders[id]; w.state.Event(id) == nil {
			return // it was lost, and runs its course
		} else if order.Start < order.End {
			standsUntil = max(standsUntil, order.End)
		}
	}
	page := w.view(owner.Query{Home: h.id}).Home
	cutsOn := len(plan.Events) > 0 && h.heldOff(max(soon, standsUntil), plan.CutEnd) > 0 && plan.CutEnd > soon+shard.Notice
	excluded := w.state.FindHome(h.id).Medical && h.heldOff(soon, plan.End()) > 0
	if (cutsOn || excluded) && page.Outstanding.InForce() && !page.Devices[0].PlanUnknown {
		w.Errorf("in minute %d, %s is not outstanding with %+v", len(w.loads), h.id, *plan)
	}
	for _, reason := range page.Devices[0].HeldFor {
		from, until := protocol.InstantOf(reason.From).Minute(), protocol.InstantOf(reason.Until).Minute()
		order := w.orders[reason.Event]
		right := map[schema.HoldReason]bool{
			schema.ForPreheating: until <= order.Start && order.Start < order.End,
			schema.ForCut:        order.Start <= from && until <= order.End,
			schema.ForRecovery:   reason.Event == 0 || order.End <= from || order.End <= order.Start,
			schema.ForLeaving:    order.Event != 0 && order.End <= order.Start,
			schema.ForProtection: len(w.state.Protections) > 0,
			schema.ForPickup:     w.protectedFrom != 0,
			schema.ForWithdrawal: !page.Outstanding.InForce(),
		}
		if !right[reason.Reason] && !reason.Lost {
			w.Errorf("in minute %d, %s is said to be held for %+v, by %+v", len(w.loads), h.id, reason, *plan)
		}
	}
}
