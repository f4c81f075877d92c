package owner_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/season"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func newOneFeeder(t *testing.T, transformers int) *rig {
	r := newSilentRig(t, transformers, 20, func(fleet *grid.Fleet) {
		for i := range fleet.Transformers {
			fleet.Transformers[i].Feeder = "elm"
		}
	})
	r.run(30)
	return r
}

func naming(transformers ...string) func(*shard.Order) {
	return func(order *shard.Order) { order.Transformers = transformers }
}

func (r *rig) allowOneEvent() { r.allowEvents(1) }

func (r *rig) allowEvents(events int32) {
	limits := season.Limits{Days: []protocol.Minute{evening.Minute(), evening.Minute() + 9*protocol.Horizon}, Events: events}
	r.change(&shard.Update{Version: r.state.SettingsVersion + 10, Settings: &shard.Settings{Seasons: []season.Limits{limits}}})
}

func TestAnEventOnNamedTransformersIsGivenByThemBesideTheirNeighboursEvent(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, around := range []protocol.Minute{0, 30} {
		r, twin := newOneFeeder(t, 8), newOneFeeder(t, 8)
		order := r.admit(1, 45, 60, 700, naming("t0"))
		r.admit(2, 45-around, 60+2*around, 50, naming("t1", "t2", "t3", "t4", "t5", "t6", "t7"))
		drawn := func(r *rig) (sum float64) {
			r.run(45)
			for _, h := range r.homes[:20] {
				sum -= h.drawn
			}
			r.run(60)
			for _, h := range r.homes[:20] {
				sum += h.drawn
			}
			return sum
		}
		if promised, given := float64(r.state.Event(1).Promised(0).At(order.Start)), drawn(twin)-drawn(r); given < 0.9*promised {
			t.Errorf("with %d minutes of the other on each side, it gave %.0f of %.0f W", around, given, promised)
		}
	}
}

func TestAShedTakesHomesThatAreAtTheirLimitForTheEventAroundIt(t *testing.T) {
	t.Parallel()
	r := newOneFeeder(t, 3)
	r.allowOneEvent()
	r.admit(1, 5, 20, 3000, naming("t0"))
	r.run(180)
	r.admit(2, 5, 90, 400)
	r.run(10)
	shed := r.admit(3, 1, 30, 0, func(order *shard.Order) { order.Shed = "t0" })
	if r.run(5); r.state.Event(3).Planned.Len() < 15 || meanHeldOff(r.homes[:20], shed) == 0 {
		t.Errorf("it took %d homes", r.state.Event(3).Planned.Len())
	}
	for slot := range grid.Slot(20) {
		if slices.Contains(r.state.EventsOf(slot, r.state.Account(slot).Issued), 2) {
			t.Fatalf("device %d is said to serve the event that spares it", slot)
		}
	}
}

func TestAnExtensionThatReachesAnEventOfOtherHomesKeepsItsOwn(t *testing.T) {
	t.Parallel()
	r := newOneFeeder(t, 3)
	r.allowOneEvent()
	order := r.admit(1, 10, 60, 900, naming("t0"))
	r.admit(2, 100, 60, 200)
	r.run(15)
	order.Revision, order.End = 2, order.End+30
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	r.run(15)
	var held protocol.Minute
	for _, h := range r.homes[:20] {
		held += h.heldOff(r.minute(0), r.minute(30))
	}
	if held < 20*20 {
		t.Errorf("its homes are held for %d of the next 30 minutes each", held/20)
	}
}

func TestAnAmendedEventKeepsItsHomesFromALaterCall(t *testing.T) {
	t.Parallel()
	r := newOneFeeder(t, 2)
	r.allowOneEvent()
	old := r.admit(1, 40*60, 60, 800, naming("t0"))
	r.admit(2, 50*60, 60, 400)
	r.admit(3, 40*60+30, 60, 800, naming("t0"), replacing(1))
	r.endCut(old)
	for _, h := range r.homes[:20] {
		if r.state.Spared(r.state.FindHome(h.id), r.state.Event(3), r.minute(0)) {
			t.Fatalf("%s is kept out of it", h.id)
		}
	}
}

func TestASmallEventUsesOnlyTheHomesThatItTakes(t *testing.T) {
	t.Parallel()
	r := newOneFeeder(t, 2)
	r.allowOneEvent()
	r.admit(1, 5, 20, 60)
	r.run(20)
	counted := func() (n int) {
		for i := range r.state.Homes {
			if r.state.Served(&r.state.Homes[i], r.minute(0)).Has(1) {
				n++
			}
		}
		return n
	}
	taken, during := r.armed(), counted()
	r.run(7)
	r.admit(2, 1, 15, 0, func(order *shard.Order) { order.Shed = "t0" })
	if r.run(90); taken > 20 || during != taken || counted() != taken {
		t.Errorf("it took %d homes, and counted for %d in its cut and %d after a shed", taken, during, counted())
	}
}

func TestAConfirmedCallSeesALimitThatWasSetAfterItsPreview(t *testing.T) {
	t.Parallel()
	r := newOneFeeder(t, 1)
	r.admit(1, 5, 20, 3000)
	r.run(300)
	order := r.order(0)
	shown := r.ask(owner.Request{Preview: &order, NextEvent: 2}).Offer.Firm
	r.allowOneEvent()
	order.Event = 2
	if firm := r.ask(owner.Request{Reserve: &order, Quoted: true}).Offer.Firm; shown == 0 || firm > 0 {
		t.Errorf("it was shown %d W, and is offered %d", shown, firm)
	}
}

func replacing(event protocol.EventID) func(*shard.Order) {
	return func(order *shard.Order) { order.Replaces = event }
}

// lowerAnAsk calls some minutes after most devices have rebooted. It returns the homes that the ask takes once it is lowered, and if it was as low from the first.
func lowerAnAsk(t *testing.T, rested int) (lowered, afresh int) {
	r, fresh := newOneFeeder(t, 2), newOneFeeder(t, 2)
	for _, r := range []*rig{r, fresh} {
		for _, h := range r.homes[10:] {
			r.upgrade(h) // so that it is being warmed already
		}
		r.run(rested)
	}
	old := r.admit(1, 180, 60, 1200)
	r.run(10)
	fresh.run(10)
	r.admit(2, 170, 60, 50, replacing(1))
	r.endCut(old)
	fresh.admit(2, 170, 60, 50)
	r.run(200)
	fresh.run(200)
	return r.state.Event(2).Planned.Len(), fresh.state.Event(2).Planned.Len()
}

func TestALoweredAskLetsGoOfTheHomesThatItNoLongerNeeds(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, rested := range []int{10, 20, 30, 45, 70} {
		if lowered, afresh := lowerAnAsk(t, rested); lowered > min(afresh+4, 10) {
			t.Errorf("after %d minutes it takes %d homes of 40, and %d if it was as low from the first", rested, lowered, afresh)
		}
	}
}

func TestAnAskThatIsLoweredJustAfterAMassRebootStillKeepsTooManyHomes(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	lowered, afresh := lowerAnAsk(t, 2)
	knownbug.Expect(t, "lowered_ask_keeps_every_home", lowered > afresh+4 || lowered > 10, "it takes %d homes, and %d if called afresh", lowered, afresh)
	if lowered > 18+4 {
		t.Errorf("it takes %d homes of 40, and 18 are known", lowered)
	}
}

func TestACutThatIsPutOffGetsWhatACancelAndACallWould(t *testing.T) {
	t.Parallel()
	var got [2]float64
	for i := range got {
		r := newOneFeeder(t, 2)
		old := r.admit(1, 60, 180, 3000)
		if r.run(4); i == 0 {
			r.endCut(old)
		}
		r.run(4)
		order := r.admit(2, 232, 180, 3000, replacing(protocol.EventID(i)))
		got[i] = r.state.Event(2).Promised(0).At(order.Start).KW()
	}
	if got[1] < 0.95*got[0] {
		t.Errorf("it gets %.1f kW by a cancel and a call, and %.1f by an amendment", got[0], got[1])
	}
}

func TestACallInsideAnotherNamesTheProgrammeThatRefusesIt(t *testing.T) {
	t.Parallel()
	r := newOneFeeder(t, 1)
	r.allowOneEvent()
	r.admit(1, 5, 120, 500)
	reply := r.ask(owner.Request{Reserve: new(r.order(2))})
	if reply.Offer.Firm > 0 || len(reply.Limits) != 1 || reply.Limits[0].Reason != planner.BoundProgramme.String() {
		t.Errorf("it is offered %d W, with the limits %+v", reply.Offer.Firm, reply.Limits)
	}
}

func TestAnEventThatIsConfirmedInItsCutCountsOnce(t *testing.T) {
	t.Parallel()
	r := newOneFeeder(t, 1)
	r.allowOneEvent()
	old := r.admit(1, 5, 120, 3000)
	r.run(10)
	r.endCut(old)
	r.run(8)
	r.admit(2, 1, 100, 3000, func(order *shard.Order) { order.Continues = 1 })
	for _, at := range []protocol.Minute{r.minute(0), r.minute(5 * protocol.Horizon)} {
		if events, minutes := r.state.Served(&r.state.Homes[0], at).Sum(r.state.Seasons[0].Season(), 0); events != 1 || minutes != 105 {
			t.Errorf("a home has used %d events and %d minutes", events, minutes)
		}
	}
}

func TestAnOverrideTakesNothingFromACutThatBeginsAfterItsEnd(t *testing.T) {
	t.Parallel()
	for _, ahead := range []protocol.Minute{18 * 60, 68 * 60} {
		var got [2]float64
		for i := range got {
			r := newOneFeeder(t, 2)
			r.admit(1, 5, 40, 3000)
			r.run(8)
			for _, h := range r.homes[:30*i] {
				h.heater.Override(r.timer(), 0)
			}
			r.run(6)
			order := r.order(2)
			order.Start, order.End, order.AskPerHome = r.minute(ahead), r.minute(ahead+60), 3000
			got[i] = r.ask(owner.Request{Reserve: &order}).Offer.Firm.KW()
		}
		if got[1] < 0.7*got[0] { // so many overrides do raise the rate that is expected
			t.Errorf("%d minutes ahead, it gets %.1f kW after overrides and %.1f with none", ahead, got[1], got[0])
		}
	}
}

func TestAnEventThatLosesItsHomesToALoweredLimitSaysSo(t *testing.T) {
	t.Parallel()
	r := newOneFeeder(t, 1)
	r.admit(1, 30*60, 60, 3000)
	r.admit(2, 54*60, 60, 3000)
	r.allowOneEvent()
	r.run(5)
	if causes := r.view(owner.Query{Balance: 2}).Balance.Causes; !slices.Equal(causes, []string{schema.ReasonProgramme}) {
		t.Errorf("it blames %v", causes)
	}
}

func TestLimitsThatAreSetWeeksAfterAnEventCountIt(t *testing.T) {
	t.Parallel()
	r := newOneFeeder(t, 1)
	r.admit(1, 5, 20, 3000)
	r.run(30)
	r.now = r.now.Add(20 * 24 * protocol.Hour)
	r.run(130)
	r.allowOneEvent()
	if !r.state.Served(&r.state.Homes[0], r.minute(0)).Has(1) {
		t.Error("the event is not counted")
	}
}

func TestAnEventOnOneTransformerInsideAWiderOneIsReportedInFull(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, named := range []protocol.EventID{1, 2} {
		r := newOneFeeder(t, 8)
		for id := protocol.EventID(1); id <= 2; id++ {
			if id == named {
				r.admit(id, 45, 60, 400, naming("t0", "t1"))
			} else {
				r.admit(id, 45, 60, 400)
			}
		}
		r.run(110)
		for _, e := range r.state.Events {
			report := r.view(owner.Query{Reduction: &owner.ReductionQuery{Event: e.Event}}).Reduction
			if promised := e.Promised(0).At(e.Start).KW(); report.MeanKW < 0.9*promised {
				t.Errorf("event %d is reported with %.1f of %.1f kW, where %d names transformers", e.Event, report.MeanKW, promised, named)
			}
		}
	}
}

func TestASmallAskOfOneTransformerTakesFewOfItsHomes(t *testing.T) {
	t.Parallel()
	r := newOneFeeder(t, 3)
	r.admit(1, 60, 60, 100, naming("t0"))
	if r.run(90); r.state.Event(1).Planned.Len() > 10 {
		t.Errorf("it takes %d homes of 20 for 2 kW", r.state.Event(1).Planned.Len())
	}
}

func TestHomesAtTheirLimitRecoverThroughAnEventThatSparesThem(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	var drawn [2]float64
	for i := range drawn {
		r := newOneFeeder(t, 6)
		r.allowOneEvent()
		if r.admit(1, 5, 120, 3000, naming("t0", "t1")); i == 1 {
			r.admit(2, 240, 120, 3000)
		}
		r.run(360)
		for _, h := range r.homes[:40] {
			drawn[i] += h.drawn / 1000
		}
	}
	if drawn[1] < 0.95*drawn[0] {
		t.Errorf("they drew %.1f kWh by its end, and %.1f with no such event", drawn[1], drawn[0])
	}
}

func TestAnUnenrolledHomeIsBookedForNoLaterEvent(t *testing.T) {
	t.Parallel()
	r := newOneFeeder(t, 1)
	r.allowOneEvent()
	r.admit(1, 30*60, 60, 3000)
	home := r.state.Homes[0]
	if home.Standing = shard.Leaving; r.state.Served(&home, r.minute(0)).Has(1) {
		t.Error("the event counts for it")
	}
}

func TestWhatSharedHomesMakeUpIsReportedForTheEventThatNeedsIt(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newOneFeeder(t, 6)
	r.allowEvents(2)
	r.admit(1, 5, 60, 3000, naming("t0", "t1"))
	r.admit(2, 65, 60, 3000, naming("t0", "t1"))
	r.admit(3, 130, 60, 400, naming("t2", "t3", "t4", "t5"))
	order := r.admit(4, 130, 60, 100)
	r.run(195)
	for _, e := range r.state.Events[2:] {
		report := r.view(owner.Query{Reduction: &owner.ReductionQuery{Event: e.Event}}).Reduction
		promised := e.Promised(0).At(order.Start).KW()
		if t.Logf("event %d is reported with %.1f of %.1f kW", e.Event, report.MeanKW, promised); report.MeanKW < 0.9*promised {
			t.Fail()
		}
	}
}

func TestACallThatNoHomeMayServeIsRefused(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newOneFeeder(t, 3)
	r.each(r.upgrade)
	r.allowEvents(2)
	r.run(2)
	r.admit(1, 80, 120, 800)
	r.run(320)
	order := r.admit(2, 180, 60, 800)
	r.run(60)
	order.Event = 3
	if firm := r.decide(order); firm != 0 {
		t.Errorf("%d W are promised on no home", firm)
	}
	r.run(int(order.End - r.minute(0)))
	if second, third := r.state.Event(2).Planned.Len(), r.state.Event(3).Planned.Len(); second != len(r.homes) || third > 0 {
		t.Errorf("with a limit of two events, %d homes served the second and %d the third", second, third)
	}
}
