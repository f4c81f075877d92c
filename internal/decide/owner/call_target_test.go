package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// lightCut has event 1 give a little of what 40 homes could, for two hours.
func lightCut(t *testing.T) *rig {
	r := newOneFeeder(t, 2)
	r.admit(1, 5, 120, 100)
	r.run(10)
	return r
}

func (r *rig) raising() owner.Request {
	rest := commitment.Span{From: r.minute(shard.Notice), Until: r.state.Event(1).End}
	return owner.Request{Query: &owner.Query{Rest: &owner.RestQuery{Event: 1, Rest: rest, Raises: true}}}
}

// most returns the kW that a raise of event 1 could have.
func (r *rig) most() float64 {
	return r.ask(r.raising()).View.Rests[0].Most.KW()
}

func (r *rig) retarget(event protocol.EventID, kW float64) {
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: r.retargeted(event, kW)})
}

func (r *rig) retargeted(event protocol.EventID, kW float64) shard.Order {
	order := r.state.Event(event).Order
	order.Revision++
	order.Target = &shard.Target{
		Revision: order.Revision, Span: commitment.Span{From: r.minute(shard.Notice), Until: order.End},
		Parts: []shard.TargetPart{{Transformer: "t0", Promised: protocol.WattsOf(kW)}},
	}
	return order
}

// moved returns an event's order with its end moved.
func (r *rig) moved(event protocol.EventID, by protocol.Minute) shard.Order {
	order := r.state.Event(event).Order
	order.Revision, order.End, order.Shown = order.Revision+1, order.End+by, nil
	return order
}

func (r *rig) roomUp(event protocol.EventID) float64 {
	for _, cut := range r.view(owner.Query{Live: r.now}).Live.Sections[0].Cuts {
		if cut.Event == event {
			return cut.RoomKW
		}
	}
	return 0
}

func TestARaiseIsPlannedOnWhatHomesHaveLeft(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ prepare, take func(*rig) }{
		"residents override": {func(r *rig) { r.retarget(1, 25) }, func(r *rig) {
			r.each(func(h *home) { h.heater.Override(r.timer(), 0) })
		}},
		"another event takes back what it gave up": {func(r *rig) {
			r.admit(2, 4, 110, 3000)
			r.run(6)
			r.retarget(2, 1)
			r.run(15)
		}, func(r *rig) { r.retarget(2, r.state.Event(2).Promised(0).At(r.state.Event(2).Start+1).KW()) }},
		"tomorrow's event uses up the homes' limits": {(*rig).allowOneEvent, func(r *rig) { r.admit(2, 26*60, 120, 3000) }},
	} {
		r := lightCut(t)
		test.prepare(r)
		r.run(5)
		before, room := r.most(), r.roomUp(1)
		test.take(r)
		r.run(4)
		after, shown := r.most(), r.roomUp(1)
		if before < 15 || after > before/2 || shown > max(0, room)/2 {
			t.Errorf("%s: a raise could have %.1f kW, and then %.1f; the live feed had room for %.1f more, and then %.1f", name, before, after, room, shown)
		}
	}
}

func TestTheLiveFeedsRoomFollowsEachEvent(t *testing.T) {
	t.Parallel()
	r := lightCut(t)
	r.admit(2, 4, 110, 100)
	r.run(10)
	before := r.roomUp(2)
	r.retarget(1, r.most())
	if r.run(1); before < 10 || r.roomUp(2) > before/3 {
		t.Errorf("the second event had room for %.1f kW, and has for %.1f once the first has taken all", before, r.roomUp(2))
	}
	r.retarget(1, 1)
	r.run(25)
	before = r.roomUp(2)
	r.freeze()
	if r.run(1); before <= 0 || r.roomUp(2) != 0 {
		t.Errorf("it had room for %.1f kW, and has for %.1f in a freeze", before, r.roomUp(2))
	}
}

func TestAShortenedCutCanBeRaisedFurther(t *testing.T) {
	t.Parallel()
	r := newOneFeeder(t, 2)
	r.admit(1, 5, 300, 100)
	r.run(10)
	long := r.most()
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: r.moved(1, -260)})
	if r.run(2); r.most() < 1.2*long {
		t.Errorf("it could have %.1f kW for five hours, and %.1f for half an hour", long, r.most())
	}
}

func TestNothingIsOfferedBesideAChangeThatHasYetToBeBooked(t *testing.T) {
	t.Parallel()
	for name, ask := range map[string]func(*rig) owner.Request{
		"a raise":      func(r *rig) owner.Request { return r.raising() },
		"an extension": func(r *rig) owner.Request { return owner.Request{Preview: new(r.moved(1, 30)), Quoted: true} },
		"a preview":    func(r *rig) owner.Request { return owner.Request{Preview: new(r.order(3))} },
	} {
		for _, by := range []protocol.Minute{120, -30} {
			r := lightCut(t)
			r.admit(2, 10, 30, 500)
			r.run(2)
			slow := r.holdErrands(owner.Call, owner.Safety)
			r.change(&shard.Verdict{Stage: shard.Admitted, Order: r.moved(2, by)})
			slow.ranks = nil
			id := r.send(ask(r))
			r.run(2)
			_, early := r.replies[id]
			slow.finishAll()
			r.run(1)
			if reply, answered := r.replies[id]; early || !answered || reply.Err != nil {
				t.Errorf("%s beside a change by %d minutes was answered before that was booked: %t, and after: %t, %v", name, by, early, answered, reply.Err)
			}
		}
	}
}

func TestNoRaiseIsPlannedInAFreeze(t *testing.T) {
	t.Parallel()
	r := lightCut(t)
	r.freeze()
	if reply := r.replies[r.send(r.raising())]; reply.Err == nil {
		t.Errorf("it got %+v", reply.View)
	}
}

func TestAConfirmedExtensionIsBookedBeforeOneThatTakesWhatIsLeft(t *testing.T) {
	t.Parallel()
	r := newOneFeeder(t, 2)
	r.admit(1, 5, 15, 500)
	r.admit(2, 5, 15, 500)
	r.run(8)
	confirmed := r.moved(2, 240)
	confirmed.Shown = r.ask(owner.Request{Preview: new(confirmed)}).Shown
	r.freeze()
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: confirmed})
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: r.moved(1, 240)})
	r.change(&shard.Freeze{})
	r.run(1)
	first, second := r.state.Event(1).Promised(0).At(r.minute(60)), r.state.Event(2).Promised(0).At(r.minute(60))
	if second != confirmed.Shown[0].Promised.At(r.minute(60)) || second == 0 || first > 3*second/4 {
		t.Errorf("the one that was shown %v has %d W, and the other %d W", confirmed.Shown, second, first)
	}
}

func TestAnOfferThatStandsNamesTheEventsBesideItNow(t *testing.T) {
	t.Parallel()
	r := newOneFeeder(t, 2)
	first, second := r.admit(1, 20, 30, 400), r.admit(2, 50, 30, 400)
	r.endCut(first)
	r.endCut(second)
	r.admit(3, 20, 30, 400)
	r.admit(4, 50, 30, 400)
}

func TestACutThatIsShortenedToBeforeItsTargetCanBeExtended(t *testing.T) {
	t.Parallel()
	r := lightCut(t)
	r.retarget(1, 10)
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: r.moved(1, r.minute(2)-r.state.Event(1).End)})
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: r.moved(1, 60)})
	if got := r.state.Event(1).Promised(0).At(r.minute(30)); got != 10_000 {
		t.Errorf("the added minutes have %d W", got)
	}
}

func TestASectionAimsAtEachStepOfItsPart(t *testing.T) {
	t.Parallel()
	r := lightCut(t)
	order := r.moved(1, 0)
	deep := commitment.Span{From: r.minute(shard.Notice), Until: r.minute(25)}
	order.Target = &shard.Target{
		Revision: order.Revision, Span: commitment.Span{From: deep.From, Until: order.End}, Parts: []shard.TargetPart{{Transformer: "t0", Steps: commitment.Flat(deep, 25_000)}},
	}
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	r.run(115)
	r.checkReplicas()
	mean := func(from, until protocol.Minute) (kW float64) {
		for _, p := range r.view(owner.Query{Reduction: &owner.ReductionQuery{Event: 1}}).Reduction.Points {
			if m := protocol.InstantOf(p.At).Minute(); from <= m && m < until {
				kW += p.ReductionKW * float64(p.Minutes) / float64(until-from)
			}
		}
		return kW
	}
	if first, later := mean(deep.From+3, deep.Until), mean(deep.Until+15, order.End); first < 20 || later > 8 {
		t.Errorf("it gave %.1f kW for 25, and then %.1f for none", first, later)
	}
}

func TestANewOwnerEndsAHoldoutOnlyForARaiseThatNeedsIt(t *testing.T) {
	t.Parallel()
	for _, needed := range []bool{false, true} {
		r := newOneFeeder(t, 5)
		r.admit(1, 5, 90, 100, func(order *shard.Order) { order.Seed, order.Homes = 1, 1200 })
		r.run(10)
		had, kW := len(r.state.Event(1).LeftOut), 10.5
		if needed {
			kW = r.most()
		}
		r.failOver()
		r.retarget(1, kW)
		if has := len(r.state.Event(1).LeftOut); had == 0 || has < had != needed {
			t.Errorf("%d homes were left out, and after a raise to %.1f kW, %d are", had, kW, has)
		}
	}
}

func TestALowerTargetThatBeginsWithItsCutKeepsTheHoldout(t *testing.T) {
	t.Parallel()
	r := newOneFeeder(t, 5)
	r.admit(1, 5, 10, 400, func(order *shard.Order) { order.Seed, order.Homes = 1, 1200 })
	r.run(2)
	had := len(r.state.Event(1).LeftOut)
	if r.retarget(1, 39); had == 0 || len(r.state.Event(1).LeftOut) != had {
		t.Errorf("%d homes were left out, and now %d are", had, len(r.state.Event(1).LeftOut))
	}
}

func TestPromisesFollowTheControlGroupThroughAForcedGate(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// differ returns the control group's order, having left the shard with another.
		differ func(*rig) shard.Order
		want   commitment.Watts
	}{
		"a target that the shard missed": {func(r *rig) shard.Order { return r.retargeted(1, 20) }, 20_000},
		"a target that was lost": {func(r *rig) shard.Order {
			order := r.state.Event(1).Order
			r.retarget(1, 1)
			return order
		}, 4000},
		"an extension that was lost": {func(r *rig) shard.Order {
			order := r.state.Event(1).Order
			r.change(&shard.Verdict{Stage: shard.Admitted, Order: r.moved(1, 30)})
			return order
		}, 4000},
	} {
		r := lightCut(t)
		order := test.differ(r)
		r.change(&shard.Overrule{Generation: 1, Torn: true, Forced: true, Promises: true, Verdicts: []shard.Verdict{{Stage: shard.Admitted, Order: order}}})
		r.change(new(shard.DateDoubt))
		r.run(3)
		r.checkReplicas()
		if c := r.state.Event(1).Commitment(0); c.Promised.At(order.End-1) != test.want || c.Revision != order.Revision || c.Cut != order.Cut() {
			t.Errorf("%s: the section has %+v, for %+v", name, c, order)
		}
	}
}

func TestAnExtensionTakesThePartsOfOneMinuteOfItsTarget(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4, 20)
	r.admit(1, 5, 60, 400)
	r.run(10)
	order := r.moved(1, 0)
	rest := commitment.Span{From: r.minute(shard.Notice), Until: order.End}
	early, late := commitment.Span{From: rest.From, Until: rest.From + 20}, commitment.Span{From: rest.From + 20, Until: rest.Until}
	order.Target = &shard.Target{Revision: order.Revision, Span: rest, Parts: []shard.TargetPart{
		{Transformer: "t0", Steps: commitment.Flat(early, 5000).Plus(commitment.Flat(late, 10_000))}, {Transformer: "t1", Steps: commitment.Flat(early, 5000)},
	}}
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	for range 2 {
		r.run(2)
		longer := r.moved(1, 20)
		var shown commitment.Watts
		for _, part := range r.ask(owner.Request{Preview: new(longer)}).Shown {
			shown += part.Promised.At(longer.End - 1)
		}
		r.change(&shard.Verdict{Stage: shard.Admitted, Order: longer})
		r.run(1)
		if booked := r.state.Event(1).Promised(0).Plus(r.state.Event(1).Promised(1)).At(longer.End - 1); shown != 10_000 || booked != 10_000 {
			t.Errorf("after a target of 10 kW, an extension was shown %d W and booked %d", shown, booked)
		}
	}
	r.checkReplicas()
}
