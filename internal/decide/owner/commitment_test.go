package owner_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// decide admits an order if anything is offered, and refuses it if not.
func (r *rig) decide(order shard.Order) commitment.Watts {
	r.Helper()
	verdict, firm := &shard.Verdict{Order: order, Stage: shard.Admitted}, r.ask(owner.Request{Reserve: &order}).Offer.Firm
	if firm == 0 {
		verdict.Stage = shard.Refused
	}
	r.change(verdict)
	return firm
}

func TestNoWattIsPromisedTwice(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 20)
	r.call(1)
	r.run(20)
	order := r.order(1)
	order.Start, order.End = r.minute(20*60), r.minute(22*60)
	var total commitment.Watts
	for range 4 {
		order.Event++
		total += r.decide(order)
		r.failOver()
		r.run(1)
	}
	// With every heater off, 40 homes give 1.36 kW each.
	if total < 20_000 || total > 40*1360 {
		t.Errorf("%d W are promised for tomorrow", total)
	}
	order.Event = 0
	if preview := r.ask(owner.Request{Preview: &order}); preview.Offer.Firm > 0 || preview.Limits[0].Reason != "promised" {
		t.Errorf("a preview offers %d W more, with limits %+v", preview.Offer.Firm, preview.Limits)
	}
}

func TestExtensionIntoAnotherEventGetsOnlyWhatIsLeft(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 20)
	first, second := r.call(1), r.order(2)
	second.Start, second.End, second.AskPerHome = first.End+30, first.End+90, 3000
	promised := r.decide(second)
	r.run(20)
	first.Revision, first.End = 2, second.End
	r.change(&shard.Verdict{Order: first, Stage: shard.Admitted})
	added := r.ask(owner.Request{Revised: &owner.Revised{Event: 1, Revision: 2}}).Offer
	if total := promised + added.Firm + added.Moving; promised < 20_000 || total > promised*11/10 {
		t.Errorf("the second event has all there is, %d W, and the extension brings that to %d W", promised, total)
	}
}

func TestEveryOneOfManyEventsHasItsRecordAndItsRows(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	const events = protocol.MaxEvents + 2
	order := r.order(0)
	order.AskPerHome = 60
	for order.Event = 1; order.Event <= events; order.Event++ {
		if r.decide(order) == 0 {
			t.Fatalf("event %d was refused", order.Event)
		}
	}
	r.run(40)
	want := len(r.view(owner.Query{Settlement: 1}).Settlement)
	for event := protocol.EventID(1); event <= events; event++ {
		if rows := len(r.view(owner.Query{Settlement: event}).Settlement); rows == 0 || rows != want || len(r.entries(event, "", schema.EntryAck)) < rows {
			t.Errorf("event %d has %d rows and %d acknowledgements; event 1 has %d rows", event, rows, len(r.entries(event, "", schema.EntryAck)), want)
		}
	}
}

func TestBalanceSaysWhatARestrictionHasTakenAway(t *testing.T) {
	t.Parallel()
	for cause, restrict := range map[string]func(*rig) shard.Change{
		schema.CauseWithdrawn: func(r *rig) shard.Change {
			var enrol shard.Enrol
			for _, home := range r.state.Homes[:15] {
				home.Medical = true
				enrol.Fleet.Homes = append(enrol.Fleet.Homes, home.Home)
			}
			return &enrol
		},
		schema.CauseForecast: func(r *rig) shard.Change {
			return &shard.Update{Version: 9, Weather: []grid.Weather{{Zone: "z", Points: []grid.Temperature{
				{At: r.minute(0), Outdoor: 100 * outdoor}, {At: r.minute(60), Outdoor: 1200}, {At: r.minute(2000), Outdoor: 1200},
			}}}}
		},
	} {
		r := newRig(t, 1, 20)
		order := r.order(1)
		order.Start, order.End, order.AskPerHome = r.minute(300), r.minute(360), 800
		promised := r.decide(order)
		expect := func() (commitment.Watts, []string) {
			r.run(12)
			balance := r.view(owner.Query{Balance: 1}).Balance
			if balance.Unsure {
				t.Fatal("the owner expects nothing yet")
			}
			return balance.Expected.At(order.Start + 30), balance.Causes
		}
		if expected, causes := expect(); promised == 0 || expected < promised {
			t.Errorf("with nothing changed, %d of %d W are expected, because of %v", expected, promised, causes)
		}
		r.change(restrict(r))
		if expected, causes := expect(); expected > promised*3/4 || !slices.Equal(causes, []string{cause}) {
			t.Errorf("%s: %d of %d W are expected, because of %v", cause, expected, promised, causes)
		}
		if changes := r.view(owner.Query{Balance: 1}).Balance.Changes; slices.Contains(changes, cause) == (cause == schema.CauseForecast) {
			t.Errorf("%s: what has changed is %v", cause, changes)
		}
	}
}

func TestPreviewOfALaterDayCountsItsHomes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 20)
	order := r.order(0)
	order.Start, order.End = r.minute(30*60), r.minute(31*60)
	if offer := r.ask(owner.Request{Preview: &order}).Offer; offer.Firm == 0 || offer.PlannedHomes < 30 || offer.PlannedHomes > 40 || offer.RecoveredBy <= order.End {
		t.Errorf("%+v", offer)
	}
}

func TestALaterEventIsBookedWhileRestartSlotsBelongToAnEarlierOne(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.each(r.upgrade)
	r.run(120)
	r.admit(1, 10, 60, 1000)
	r.run(3)
	r.admit(2, 400, 60, 1000)
	r.run(3)
	if status := r.view(owner.Query{EventStatus: 2}).EventStatus; status.Homes.Armed < 15 || status.BookedKW < 15 || status.MovingKW > 0 {
		t.Errorf("%d homes are armed, with %g kW booked and %g moving", status.Homes.Armed, status.BookedKW, status.MovingKW)
	}
}

func TestVersion1HomesAreArmedForALaterEventOnceTheEarlierIsOver(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.run(120)
	r.admit(1, 10, 60, 1000)
	r.run(3)
	later := r.admit(2, 400, 60, 1000)
	r.run(int(later.Start - 30 - r.minute(0)))
	if status := r.view(owner.Query{EventStatus: 2}).EventStatus; status.Homes.Armed < 15 || status.BookedKW < 15 {
		t.Errorf("half an hour ahead, %d homes are armed, with %g kW booked", status.Homes.Armed, status.BookedKW)
	}
}
