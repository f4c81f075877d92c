package owner_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/budget"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// limitedFeeder returns a roomy street that draws about 70 kW, and an order that holds it under a figure in the third hour from now.
func limitedFeeder(t *testing.T, limit protocol.Watts) (*rig, protection.Order) {
	r := newRig(t, 1, 40)
	r.metered(3*24*60, streetOther) // so that its forecast needs little margin
	return r, protection.Order{ID: 1, From: r.minute(120), Until: r.minute(180), Limit: limit}
}

// budgetsOf gives the feeder the whole limit of each order that has one.
func budgetsOf(orders ...protection.Order) (budgets []budget.Budget) {
	for _, order := range orders {
		if order.Limit > 0 {
			budgets = append(budgets, budget.Budget{Key: budget.Key{Order: order.ID}, Limit: order.Limits(), Shares: []budget.Share{budget.NewShare(budget.Section{Feeder: "elm"}, 1, 1)}})
		}
	}
	return budgets
}

func (r *rig) feederAlarmed() bool {
	return slices.ContainsFunc(r.view(owner.Query{Alarms: true}).Alarms, func(a schema.Alarm) bool { return a.Code == "beyond_feeder_limit" && a.Feeder == "elm" })
}

func TestAFeederIsHeldUnderItsOrdersLimitThroughANewOwner(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const limit = 60_000
	r, order := limitedFeeder(t, limit)
	preview := r.view(owner.Query{Overloads: &owner.OverloadQuery{Order: order, Budget: budgetsOf(order)[0]}}).Loads[0]
	minutesOver := func(load func(protocol.Minute) protocol.Watts) (minutes int) {
		for m := order.From; m < order.Until; m++ {
			if load(m) > limit {
				minutes++
			}
		}
		return minutes
	}
	if minutesOver(preview.Usual.At) < 45 || minutesOver(preview.Protected.At) > 0 {
		t.Errorf("the preview is %+v", preview)
	}
	r.protect(order)
	r.metered(60, streetOther)
	r.failOver()
	if r.metered(60, streetOther); r.feederAlarmed() {
		t.Errorf("it has the alarms %+v", r.view(owner.Query{Alarms: true}).Alarms)
	}
	if night := r.metered(60, streetOther); night.peak > limit || night.peak < limit*2/3 || night.coldest < 20 || len(r.refused) > 0 {
		t.Errorf("the load reached %d W, a home fell to %.2f °C, and the ledger refused %v", night.peak, night.coldest, r.refused)
	}
	r.checkHeadroom()
	r.checkReplicas()
}

func TestAFeederLimitThatWouldLeaveHomesColdIsGivenUpAndNamed(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r, order := limitedFeeder(t, 25_000)
	order.Until = protection.Standing
	r.protect(order)
	if night := r.metered(8*60, streetOther); night.coldest < 19.3 || !r.feederAlarmed() {
		t.Errorf("a home fell to %.2f °C; alarmed: %v", night.coldest, r.feederAlarmed())
	}
}

func TestAFeederLimitThatIsNotNearHoldsNobody(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r, order := limitedFeeder(t, 120_000)
	r.protect(order)
	if r.metered(180, streetOther); r.plansSent() > 0 {
		t.Errorf("%d plans were sent", r.plansSent())
	}
}

func TestASectionGivesWattsUpOnlyOnceItsDevicesHaveTheirTurns(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const limit = 60_000
	r, order := limitedFeeder(t, limit)
	booked := func() protocol.Watts {
		return r.view(owner.Query{Needs: &owner.NeedsQuery{Feeders: []string{"elm"}}}).Needs[0].Booked.At(order.From + 30)
	}
	r.change(&shard.Freeze{Frozen: true})
	r.protect(order)
	if r.metered(20, streetOther); booked() <= limit {
		t.Errorf("with no plan made, it has booked only %d W", booked())
	}
	r.change(&shard.Freeze{})
	if r.metered(20, streetOther); booked() > limit {
		t.Errorf("with its turns planned, it has booked %d W", booked())
	}
}

// Homes take turns on both sides of such an hour, and so all through it. With no limit they all had one at once.
func TestALimitThatIsLiftedForAnHourMakesNoNewPeak(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const usual, limit = streetOther + 40*1360, 62_000
	for _, lifted := range []protocol.Watts{protocol.Free, 3 * limit} {
		r, order := limitedFeeder(t, limit)
		order.From, order.Until = r.minute(10), r.minute(400)
		order.Later = protection.Steps{{From: r.minute(160), Watts: lifted}, {From: r.minute(220), Watts: limit}}
		r.protect(order)
		r.metered(160, streetOther)
		if night := r.metered(90, streetOther); night.peak > usual*115/100 {
			t.Errorf("lifted to %d: the load reached %d W, where %d is usual", lifted, night.peak, usual)
		}
	}
}
