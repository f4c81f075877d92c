package owner_test

import (
	"testing"
	"time"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/schema"
)

func TestTonightsListIsKeptUntilItAgesOrSomethingChanges(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 6)
	r.runMetered(5)
	list := func(kept bool) *schema.Overloads {
		order := protection.Order{From: r.minute(0), Until: protection.Standing}
		return r.view(owner.Query{Overloads: &owner.OverloadQuery{Order: order, Limit: 10, Kept: kept}}).Overloads
	}
	expectFresh := func(after string) {
		t.Helper()
		kept, fresh := list(true), list(false)
		if kept.List[0] != fresh.List[0] || kept.Likely != fresh.Likely || kept.Transformers != 2 || kept.Pending != 0 {
			t.Errorf("after %s the list is\n%+v, and a preview\n%+v", after, kept, fresh)
		}
		r.runMetered(2)
	}
	expectFresh("the first look")
	if age := r.now.Time().Sub(list(true).AsOf); age != 2*time.Minute {
		t.Errorf("two minutes later it is %v old", age)
	}
	r.setLimit(20_000)
	expectFresh("a derating")
	order := r.order(1)
	r.ask(owner.Request{Reserve: &order})
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	expectFresh("a call")
	r.runMetered(40)
	if age := r.now.Time().Sub(list(true).AsOf); age > 16*time.Minute {
		t.Errorf("with nobody looking it grew %v old", age)
	}
}

func TestAnOrderForNextWeekIsNoProtectionTonight(t *testing.T) {
	t.Parallel()
	const week = 7 * 24 * 60
	r := newTightStreet(t)
	r.protect(protection.Order{ID: 1, From: r.minute(week), Until: r.minute(week + 120)})
	list := r.view(owner.Query{Overloads: &owner.OverloadQuery{Order: protection.Order{From: r.minute(0), Until: protection.Standing}, Limit: 10}}).Overloads.List
	if night := r.metered(240, streetOther); len(list) != 1 || night.peak <= streetLimit {
		t.Fatalf("the list is %+v, and the load reached %d W", list, night.peak)
	}
	if list[0].Protected {
		t.Error("it is listed as protected")
	}
	r.protect(protection.Order{ID: 2, From: r.minute(0), Until: protection.Standing})
	list = r.view(owner.Query{Overloads: &owner.OverloadQuery{Order: protection.Order{From: r.minute(0), Until: protection.Standing}, Limit: 10}}).Overloads.List
	if len(list) != 1 || !list[0].Protected {
		t.Errorf("under a standing order the list is %+v", list)
	}
}
