package owner_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestNoPlanLeavesBeforeItIsCommittedAndReleased(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 20)
	order := r.order(1)
	r.stalled = true
	id := r.send(owner.Request{Reserve: &order})
	r.run(1)
	if _, answered := r.replies[id]; answered || len(r.sent) > 0 {
		t.Fatal("a booking had effects before it was committed")
	}
	r.stalled = false
	r.run(1)
	if r.replies[id].Offer.Firm == 0 || len(r.sent) > 0 || len(r.view(owner.Query{Home: "h0"}).Home.Devices[0].Plans) > 0 {
		t.Fatal("want an offer, and no reserved plan sent or shown")
	}
	r.stalled = true
	r.send(owner.Request{Change: &shard.Verdict{Stage: shard.Admitted, Order: order}})
	if r.run(1); len(r.sent) > 0 {
		t.Fatal("plans left before their release was committed")
	}
	r.stalled = false
	if r.settle(); r.armed() == 0 {
		t.Fatal("no home is armed after the release")
	}
}

func TestAcknowledgedEventSurvivesItsOwner(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4, 20)
	order := r.order(1)
	offered := r.reserve(order)
	r.failOver()
	if again := r.reserve(order); again.Firm != offered.Firm || again.PlannedHomes != offered.PlannedHomes {
		t.Fatalf("the next owner offers %+v, not %+v", again, offered)
	}
	r.each(func(h *home) { h.deaf = true })
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	r.failOver()
	r.each(func(h *home) { h.deaf = false })
	if r.settle(); r.armed() != offered.PlannedHomes {
		t.Fatalf("%d homes are armed, want %d", r.armed(), offered.PlannedHomes)
	}
}

func TestAcknowledgedChangeSurvivesItsOwner(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 20)
	order := r.call(1)
	r.run(30)
	order.Revision, order.End = 2, order.End+30
	r.stalled = true
	r.send(owner.Request{Change: &shard.Verdict{Stage: shard.Admitted, Order: order}})
	r.commit() // the revision, but none of the plans that follow from it
	r.failOver()
	r.run(20)
	moved := 0
	r.each(func(h *home) {
		if plan := h.heater.Plan(); plan != nil && plan.CutEnd == order.End {
			moved++
		}
	})
	if moved < len(r.homes)/2 {
		t.Errorf("%d of %d homes hold a plan for the extension", moved, len(r.homes))
	}
}

func TestEventThatCannotFitIsScaledDownNotOverbooked(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 20)
	tight := r.state.Transformers[1].Transformer
	tight.Limit = 20_000
	r.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{tight}}})
	order := r.order(1)
	offer, limits := r.reserve(order), r.ask(owner.Request{Reserve: &order}).Limits
	named := slices.ContainsFunc(limits, func(l schema.Limit) bool {
		return l.Transformer == tight.ID && l.OfferedKW < l.AskedKW && l.Reason != ""
	})
	if offer.Firm >= 40*commitment.Watts(order.AskPerHome) || !named {
		t.Errorf("offer of %d W with limits %+v", offer.Firm, limits)
	}
	if risk := r.view(owner.Query{Status: true}).Status.AtRiskKW; risk > 0 {
		t.Errorf("%.1f kW was booked beyond the headroom", risk)
	}
}

func TestRefusedEventIsNoticedByNoHome(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 20)
	order := r.order(1)
	first := r.reserve(order)
	r.change(&shard.Verdict{Stage: shard.Refused, Order: shard.Order{Event: 1}})
	r.change(&shard.Verdict{Stage: shard.Refused, Order: shard.Order{Event: 2}})
	late := r.order(2)
	if r.replies[r.send(owner.Request{Reserve: &late})].Err == nil {
		t.Error("a reservation was made after its event was refused")
	}
	order.Event = 3
	if again := r.reserve(order); again.Firm != first.Firm {
		t.Errorf("%d W is on offer after the refusal, and %d W was before", again.Firm, first.Firm)
	}
	if r.run(15); len(r.sent) > 0 {
		t.Error("a plan was sent")
	}
}

func TestEveryDispatchLeavesARecord(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t, 2, 20)
	r.call(1)
	r.run(20)
	h := r.held()
	h.mute, h.deaf = true, true
	h.heater.Override(r.timer(), 0)
	overrodeAt := r.now
	r.run(14 * 60) // until its plans are over and forgotten
	// It is heard but cannot hear, so it repeats its notes, to two owners.
	h.mute = false
	r.run(2)
	r.failOver()
	r.run(2)
	h.deaf = false
	r.run(1)

	var overrides []schema.Entry
	for _, e := range r.entries(1, h.id, schema.EntryNote) {
		if e.Note.Kind == protocol.NoteOverride {
			overrides = append(overrides, e)
		}
	}
	if len(overrides) != 1 || max(overrides[0].Note.At.Sub(overrodeAt), overrodeAt.Sub(overrides[0].Note.At)) > tick {
		t.Errorf("want the override once, with its own time; got %+v", overrides)
	}
	var report protocol.Report
	if h.heater.FillReport(r.timer(), &report); len(report.Notes) > 0 {
		t.Error("the device was never told that its notes are recorded")
	}
	r.checkRecord()
}

// checkRecord demands every plan that left and every note once, and each device's last acknowledgement.
func (r *rig) checkRecord() {
	r.Helper()
	count := func(entries []schema.Entry, test func(schema.Entry) bool) int {
		return len(slices.DeleteFunc(slices.Clone(entries), func(e schema.Entry) bool { return !test(e) }))
	}
	plans, acks, notes := r.entries(0, "", schema.EntryPlan), r.entries(0, "", schema.EntryAck), r.entries(0, "", schema.EntryNote)
	for _, h := range r.homes {
		for _, plan := range slices.Compact(r.sent[h.device]) {
			if n := count(plans, func(e schema.Entry) bool { return e.Device == h.device && e.Version == plan.Version }); n != 1 {
				r.Fatalf("plan %d of %s is in the record %d times", plan.Version, h.device, n)
			}
		}
		if held := h.heater.Held(); held != 0 && count(acks, func(e schema.Entry) bool { return e.Device == h.device && e.Version == held }) != 1 {
			r.Fatalf("%s holds %d, which is not acknowledged once in the record", h.device, held)
		}
		if n := count(notes, func(e schema.Entry) bool { return e.Device == h.device }); n != int(h.store.Memory.LastNote) {
			r.Fatalf("%s made %d notes, and the record has %d", h.device, h.store.Memory.LastNote, n)
		}
	}
}

func TestReductionIsReportedWithinFiveMinutesAcrossAFailover(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4, 20)
	r.call(1)
	r.run(40)
	query := owner.Query{Reduction: &owner.ReductionQuery{Event: 1}}
	before := r.view(query).Reduction
	r.failOver()
	r.run(2)
	after := r.view(query).Reduction
	if age := r.now.Time().Sub(after.AsOf).Minutes(); age > 5 || before.CutKWh <= 0 || after.CutKWh < before.CutKWh {
		t.Errorf("%.1f kWh before the failover, and %.1f kWh after it, %.1f minutes old", before.CutKWh, after.CutKWh, age)
	}
}

func TestLearningIsSavedByOwnersThatLastTwoMinutes(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t, 1, 20)
	r.call(1)
	for range 3 {
		before, loan := *r.state.Sections[0], r.loans[0]
		for range 10 {
			r.failOver()
			r.run(2)
		}
		if after := r.state.Sections[0]; before.Kept == after.Kept && loan == r.loans[0] || slices.Equal(before.Totals, after.Totals) {
			t.Fatal("twenty minutes passed, and the next owner would start from the same models or totals")
		}
	}
	for range 90 {
		r.failOver()
		r.run(2)
	}
	if clear(r.loans); r.modelsAge() > 63*protocol.OneMinute {
		t.Errorf("the models that would outlast every server are %v old", r.modelsAge().Duration())
	}
}

// checkHeadroom holds the plans that the devices really have against the headroom in the record.
func (r *rig) checkHeadroom() {
	r.Helper()
	committed := map[string]protocol.Schedule{}
	for _, e := range r.entries(0, "", schema.EntryHeadroom) {
		committed[e.Transformer] = e.Headroom
	}
	plans := map[string][]*protocol.Plan{}
	for _, h := range r.homes {
		if plan := h.heater.Plan(); plan != nil {
			behind := r.state.FindHome(h.id).Transformer
			plans[behind] = append(plans[behind], plan)
		}
	}
	for transformer, held := range plans {
		for m := r.minute(0); m < r.minute(12*60); m++ {
			var sum protocol.Watts
			for _, plan := range held {
				sum += max(0, plan.Caps.At(m))
			}
			if sum > max(0, committed[transformer].At(m)) {
				r.Fatalf("%s: plans allow %d W in minute %d, and the headroom is %d W", transformer, sum, m, committed[transformer].At(m))
			}
		}
	}
}

func TestPromisesHoldThroughRandomFaults(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for seed := range uint64(12) {
		r := newRig(t, 4, 8)
		r.random = rand.New(rand.NewPCG(seed, 3))
		orders := []shard.Order{r.call(1)}
		for range 60 {
			orders = r.upset(orders)
			r.run(1 + r.random.IntN(3))
			r.checkHeadroom()
		}
		r.stalled = false
		r.each(func(h *home) { h.deaf, h.mute = false, false })
		r.run(6)
		r.checkReplicas()
		r.checkRecord()
		for _, h := range r.homes {
			if account := r.state.Account(r.slot(h)); account.Pending() > 0 && h.heater.Held() != account.Held {
				t.Errorf("seed %d: %s and its ledger still disagree after the faults stopped", seed, h.device)
			}
		}
	}
}

// upset makes one random thing go wrong or change.
func (r *rig) upset(orders []shard.Order) []shard.Order {
	h, transformer := r.homes[r.random.IntN(len(r.homes))], r.state.Transformers[r.random.IntN(len(r.state.Transformers))].Transformer
	switch order := &orders[r.random.IntN(len(orders))]; r.random.IntN(10) {
	case 0:
		r.failOver()
	case 1:
		r.stalled = !r.stalled
	case 2:
		r.each(func(h *home) { h.deaf, h.mute = r.random.IntN(4) == 0, r.random.IntN(4) == 0 })
	case 3:
		h.heater.Override(r.timer(), 0)
	case 4:
		if order.End > r.minute(0) {
			order.Revision, order.End = order.Revision+1, max(r.minute(0), order.End+protocol.Minute(r.random.IntN(90)-30))
			r.send(owner.Request{Change: &shard.Verdict{Stage: shard.Admitted, Order: *order}})
		}
	case 5:
		if next := r.order(protocol.EventID(len(orders) + 1)); len(orders) < 4 {
			r.send(owner.Request{Reserve: &next})
			r.send(owner.Request{Change: &shard.Verdict{Stage: shard.Admitted, Order: next}})
			return append(orders, next)
		}
	case 6:
		transformer.Limit = transformer.Limit * 9 / 10
		r.send(owner.Request{Change: &shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{transformer}}}})
	case 7:
		r.send(owner.Request{Change: &shard.Enrol{Fleet: grid.Fleet{Homes: []grid.Home{{ID: h.id, Transformer: transformer.ID, FloorBelow: 250}}}}})
	case 8:
		if sent := r.sent[h.device]; len(sent) > 0 {
			h.heater.Receive(r.timer(), &protocol.Downlink{Plan: sent[r.random.IntN(len(sent))]})
		}
	default:
		r.boot(h)
	}
	return orders
}
