package owner_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/budget"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// A protected limit binds every plan in every minute, whatever that plan is for.

// newKnownStreet is a tight street whose load has been seen for long enough to promise a cut hours ahead.
func newKnownStreet(t *testing.T, limit protocol.Watts) *rig {
	r := newTightStreet(t)
	r.setLimit(limit)
	r.metered(3*24*60, streetOther)
	return r
}

func TestTheHoursBeforeALaterEventAreProtected(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const limit = 62_000
	for _, orderFirst := range []bool{true, false} {
		r := newKnownStreet(t, limit)
		if orderFirst {
			r.protect(r.standingOrder())
			r.metered(20, streetOther)
		}
		order := r.admit(1, 640, 120, 1000)
		if r.metered(3, streetOther); !orderFirst {
			r.protect(r.standingOrder())
		}
		night := r.metered(7*60, streetOther)
		if held := r.heldHomes(r.minute(0), r.minute(60)); night.peak > limit || night.coldest < 20.1 || held < 10 || len(r.refused) > 0 {
			t.Errorf("order first %t: the load reached %d W, %d homes take turns, one fell to %.2f °C, and the ledger refused %v", orderFirst, night.peak, held, night.coldest, r.refused)
		}
		r.metered(int(order.Start-r.minute(0)), streetOther)
		if cut := r.metered(120, streetOther); cut.peak > streetOther+20_000 {
			t.Errorf("order first %t: in the cut the load reached %d W", orderFirst, cut.peak)
		}
	}
}

func TestAnEndedOrderTakesItsTurnsOutOfAnEventsPlans(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newKnownStreet(t, 62_000)
	r.protect(r.standingOrder())
	r.metered(20, streetOther)
	order := r.admit(1, 640, 120, 1000)
	r.metered(30, streetOther)
	r.protect()
	r.metered(150, streetOther)
	if before, in := r.heldHomes(r.minute(0), order.Start-180), r.heldHomes(order.Start, order.End); before > 0 || in < 10 {
		t.Errorf("%d homes are held long before the cut, and %d in it", before, in)
	}
}

// suppliedLimit is under the mean load of newSuppliedStreet, whose turns so rest on its batteries.
const suppliedLimit protocol.Watts = 40_000

func newSuppliedStreet(t *testing.T) *rig {
	r := newRig(t, 1, 20)
	r.addBatteries(r.homes[:16])
	r.metered(24*60, streetOther)
	r.setLimit(suppliedLimit)
	r.protect(protection.Order{ID: 1, From: r.minute(0), Until: r.minute(7 * 60)})
	if r.metered(150, streetOther); r.suppliedAhead() == 0 {
		t.Fatal("no battery is to supply")
	}
	return r
}

// suppliedAhead returns the mean supply that batteries' plans have in the next two hours.
func (r *rig) suppliedAhead() (sum protocol.Watts) {
	for _, b := range r.batteries {
		for m := r.minute(0); b.Plan() != nil && m < r.minute(120); m++ {
			sum += max(0, b.Plan().Discharge.At(m))
		}
	}
	return sum / 120
}

func TestSupplyStaysWhileSilentHeatersTurnsRestOnIt(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for name, change := range map[string]func(*rig){
		"nothing else":     func(*rig) {},
		"the order's end":  func(r *rig) { r.protect() },
		"another owner":    (*rig).failOver,
		"batteries' leave": (*rig).removeBatteries,
	} {
		r := newSuppliedStreet(t)
		r.each(func(h *home) { h.deaf, h.mute = true, true })
		r.metered(3, streetOther)
		change(r)
		if night := r.metered(150, streetOther); night.peak > suppliedLimit+1000 || len(r.refused) > 0 {
			t.Errorf("after %s the load reached %d W, and the ledger refused %v", name, night.peak, r.refused)
		}
		r.checkReplicas()
	}
}

func (r *rig) removeBatteries() {
	for _, b := range r.batteries {
		home := r.state.FindHome(b.home.id)
		r.change(&shard.Update{Version: home.Version + 1, Homes: []shard.HomeUpdate{{Home: home.Home, Devices: []grid.Device{r.state.Devices[r.slot(b.home)].Device}}}})
	}
}

func TestBatteriesThatLeaveStopOnceTheirTurnsAreTakenBack(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, frozen := range []bool{false, true} {
		r := newSuppliedStreet(t)
		r.change(&shard.Freeze{Frozen: frozen})
		r.removeBatteries()
		if night := r.metered(20, streetOther); r.suppliedAhead() > 0 || len(r.refused) > 0 {
			t.Errorf("frozen %t: they are to supply %d W, the load reached %d W, and the ledger refused %v", frozen, r.suppliedAhead(), night.peak, r.refused)
		}
	}
}

// The order ends four hours after the cut, and the street's usual load is over its limit. As homes then leave, about
// one street in a hundred has one fall a little below 20 °C again, so one street may, by little.
func TestRecoveryKeepsALimitThatOnlyBatteriesCan(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const streets = 5
	var coldest []float64
	var mean float64
	for seed := range uint64(streets) {
		r := newSuppliedStreet(t)
		if seed > 0 {
			r.random = rand.New(rand.NewPCG(seed, 3))
			r.each(func(h *home) { h.indoor += 0.1*r.random.Float64() - 0.05 })
		}
		r.admit(1, 3, 30, 3000, func(o *shard.Order) { o.Shed = "t0" })
		r.metered(33, streetOther)
		if night := r.metered(120, streetOther); night.peak > suppliedLimit+1000 || len(night.atFloor) > 0 || len(r.refused) > 0 {
			t.Errorf("the load reached %d W, a home fell to %.2f °C, and the ledger refused %v", night.peak, night.coldest, r.refused)
		}
		if night := r.metered(120, streetOther); night.coldest < 20 {
			t.Errorf("two to four hours after the cut a home is at %.2f °C", night.coldest)
		}
		if night := r.metered(120, streetOther); len(night.atFloor) > 0 {
			t.Errorf("as the order ended a home fell to %.2f °C", night.coldest)
		}
		last := r.metered(15, streetOther).coldest
		coldest, mean = append(coldest, last), mean+last/streets
	}
	if slices.Sort(coldest); mean < 20.2 || coldest[0] < 19.7 || coldest[1] < 20 {
		t.Errorf("six hours after the cut the streets' coldest homes are at %.2f °C", coldest)
	}
}

func TestAFeedersLimitEndsInNoNewPeak(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const usual = streetOther + 40*1360
	for _, standing := range []bool{false, true} {
		r, order := limitedFeeder(t, 62_000)
		order.From, order.Until = r.minute(10), r.minute(160)
		orders := []protection.Order{order}
		if standing {
			orders = append(orders, protection.Order{ID: 2, From: r.minute(0), Until: protection.Standing})
		}
		r.protect(orders...)
		r.metered(160, streetOther)
		if night := r.metered(120, streetOther); night.peak > usual*115/100 {
			t.Errorf("standing %t: the load reached %d W, where %d is usual", standing, night.peak, usual)
		}
		r.metered(240, streetOther)
		if night := r.metered(15, streetOther); night.coldest < 20.2 {
			t.Errorf("standing %t: six hours later a home is at %.2f °C", standing, night.coldest)
		}
	}
}

func TestAnEndedOrderFreesHomesThatNoOtherNeeds(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, c := range []struct {
		ahead    protocol.Minute
		failOver bool
	}{{0, false}, {0, true}, {8 * 60, false}} {
		r, order := limitedFeeder(t, 66_000)
		order.From, order.Until = r.minute(0), protection.Standing
		other := protection.Order{ID: 2, From: r.minute(c.ahead), Until: protection.Standing}
		r.protect(order, other)
		if r.metered(30, streetOther); len(r.planEnds()) < 30 {
			t.Fatal("the limit holds few homes")
		}
		if c.failOver {
			r.failOver()
		}
		r.protect(other)
		if r.metered(150, streetOther); len(r.planEnds()) > 0 {
			t.Errorf("%+v: %d homes are still held", c, len(r.planEnds()))
		}
	}
}

func TestAnOrderForLaterHidesNoOverloadBeforeIt(t *testing.T) {
	t.Parallel()
	r := newTightStreet(t)
	r.setLimit(38_000)
	r.protect(protection.Order{ID: 1, From: r.minute(8 * 60), Until: protection.Standing})
	if r.metered(40, streetOther); !r.alarmed("over_without_event", "t0") {
		t.Error("no alarm warns of the hours before the order")
	}
}

func TestAnOrdersEndReachesATransformerThatWasSwitchedToAnotherFeeder(t *testing.T) {
	t.Parallel()
	r := newTightStreet(t)
	order := r.standingOrder()
	order.Scope.Feeders = []string{"elm"}
	r.protect(order)
	r.keepsLimit(30)
	row := r.state.Transformers[0].Transformer
	row.Feeder = "oak"
	r.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{row}}})
	if r.metered(150, streetOther); len(r.planEnds()) > 0 {
		t.Errorf("%d homes are still held", len(r.planEnds()))
	}
}

func TestTurnsArePlannedForAColderForecastThatHousesHaveYetToConfirm(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t, 1, 20)
	r.each(r.upgrade)
	r.setLimit(74_000)
	foretell := func(at func(hour protocol.Minute) protocol.CentiC) {
		weather := grid.Weather{Zone: "z"}
		for hour := range protocol.Minute(5 * 24) {
			weather.Points = append(weather.Points, grid.Temperature{At: r.minute(60 * hour), Outdoor: 100*outdoor - at(hour)})
		}
		r.change(&shard.Update{Version: r.state.SettingsVersion + 2, Weather: []grid.Weather{weather}})
	}
	foretell(func(hour protocol.Minute) protocol.CentiC { return protocol.CentiC(hour % 5) })
	r.metered(3*24*60, streetOther)
	r.protect(r.standingOrder())
	if r.metered(20, streetOther); len(r.planEnds()) > 0 {
		t.Fatal("homes take turns in the present weather")
	}
	before := r.pickupMinutes()
	foretell(func(hour protocol.Minute) protocol.CentiC { return 900 * protocol.CentiC(min(max(hour-3, 0), 2)) })
	if r.metered(40, streetOther); r.heldHomes(r.minute(300), r.minute(420)) < 10 || r.pickupMinutes() <= before {
		t.Errorf("%d homes are to take turns in the front, and schedules went from %d minutes to %d", r.heldHomes(r.minute(300), r.minute(420)), before, r.pickupMinutes())
	}
}

func TestABatteryInTouchHidesNoOutageFromThePickupForecast(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.addBatteries(r.homes[:1])
	r.metered(24*60, streetOther)
	r.losePower(r.homes...)
	for range 60 {
		r.run(1)
		r.owner.Meter(r.now, grid.MeterReading{Transformer: "t0", End: r.now, Interval: protocol.OneMinute})
	}
	query := &owner.PickupQuery{Order: r.standingOrder(), Outage: planner.Outage{Back: r.minute(30)}, Limit: 1}
	if got := r.view(owner.Query{Pickup: query}).Pickup; got.Out != 1 {
		t.Errorf("%d transformers are out", got.Out)
	}
}

func TestOneStreetIsNotHeldForAFeederThatHasOthers(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, partial := range []bool{false, true} {
		r, _ := limitedFeeder(t, 0)
		order, share := r.standingOrder(), budget.NewShare(budget.Section{Feeder: "elm"}, 1, 1)
		order.Scope.Transformers, share.Partial = []string{"t0"}, partial
		rating := budget.Budget{Key: budget.Key{Feeder: "elm"}, Limit: protection.Steps{{Watts: 62_000}}, Shares: []budget.Share{share}}
		r.change(&shard.Update{Version: r.state.SettingsVersion + 1, Settings: &shard.Settings{Protections: []protection.Order{order}, Budgets: []budget.Budget{rating}}})
		if r.metered(30, streetOther); (len(r.planEnds()) == 0) != partial {
			t.Errorf("with more of the feeder elsewhere (%t), %d homes are held", partial, len(r.planEnds()))
		}
	}
}

func TestNoPlanLosesItsFloorWhenARestoreLosesTheOrder(t *testing.T) {
	t.Parallel()
	r := newTightStreet(t)
	backup := roundTrip(t, r.state)
	r.protect(r.standingOrder())
	r.keepsLimit(30)
	for _, h := range r.homes[10:] {
		h.keepsPlanToItself = true
	}
	r.restoreTo(backup)
	for _, h := range r.homes[10:] {
		r.metered(2, streetOther)
		h.keepsPlanToItself = false
	}
	r.metered(20, streetOther)
	for device, plans := range r.sent {
		for _, plan := range plans {
			if len(plan.Caps) > 0 && plan.FloorBelow == 0 {
				t.Fatalf("%s was sent %+v", device, plan)
			}
		}
	}
}

func TestNewSchedulesLeaveTurnsTheRoomThatBatteriesMake(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newSuppliedStreet(t)
	for _, h := range r.homes[:3] {
		r.upgrade(h)
		for range 20 {
			if r.metered(1, streetOther); r.alarmed("at_risk", "t0") {
				t.Fatal(r.alarmSays("at_risk"))
			}
		}
	}
	if r.standingBy() != 3 {
		t.Errorf("%d homes have a schedule", r.standingBy())
	}
}

func TestAnOrdersEndLeavesTheTurnsThatAnotherNeedsLater(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newKnownStreet(t, 62_000)
	later := protection.Order{ID: 2, From: r.minute(6 * 60), Until: protection.Standing}
	r.protect(r.standingOrder(), later)
	r.metered(30, streetOther)
	r.freeze()
	r.protect(later)
	if r.metered(20, streetOther); r.heldHomes(later.From, later.From+120) < 15 {
		t.Errorf("%d homes have turns for the other order", r.heldHomes(later.From, later.From+120))
	}
}

func TestAnOrdersEndDoesNotCutARecoveryShort(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newSuppliedStreet(t)
	r.admit(1, 3, 60, 3000, func(o *shard.Order) { o.Shed = "t0" })
	r.metered(80, streetOther)
	r.failOver()
	r.protect()
	if night := r.metered(90, streetOther); night.peak > suppliedLimit+1000 {
		t.Errorf("the load reached %d W", night.peak)
	}
}

func TestAnEventsReplansLeaveTheTurnsBeforeItAlone(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newKnownStreet(t, 62_000)
	r.protect(r.standingOrder())
	r.metered(20, streetOther)
	r.admit(1, 640, 120, 1000)
	for minute := range 120 {
		if r.metered(1, streetOther); r.heldHomes(r.minute(60), r.minute(180)) < 15 {
			t.Fatalf("after %d minutes, %d homes have turns ahead", minute, r.heldHomes(r.minute(60), r.minute(180)))
		}
	}
}
