package shard_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/budget"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	now  protocol.Minute = 30_000_000
	turn                 = now + 70
	pump protocol.Watts  = 3000
	term                 = 5
	// limit has room for one turn, beside the least that a neighbour with no plan is allowed.
	limit = pump + pump/4
)

// replica is a shard that keeps its log, with a snapshot from before each entry.
type replica struct {
	*testing.T
	*shard.State
	at             protocol.Minute
	log, snapshots [][]byte
}

// newReplica enrols transformers t and u, each with room for one heat pump, and puts homes a and b behind t.
func newReplica(t *testing.T) *replica {
	r := &replica{T: t, State: shard.New(), at: now}
	fleet := grid.Fleet{Transformers: []grid.Transformer{{ID: "t", Feeder: "elm", Limit: limit}, {ID: "u", Feeder: "elm", Limit: limit}}}
	for _, id := range []string{"a", "b"} {
		fleet.Homes = append(fleet.Homes, grid.Home{ID: id, Transformer: "t"})
		fleet.Devices = append(fleet.Devices, grid.Device{ID: id, Home: id, Kind: grid.HeatPump, Rated: pump})
	}
	r.must(&shard.Enrol{Fleet: fleet})
	t.Cleanup(r.checkSnapshotsEqualReplay)
	return r
}

func (r *replica) apply(command *shard.Command) *shard.Result {
	r.log, r.snapshots = append(r.log, wire.Append(nil, command)), append(r.snapshots, wire.Append(nil, r.State))
	result := r.Apply(command, term, uint64(len(r.log)))
	if result.Err != nil && !bytes.Equal(r.snapshots[len(r.snapshots)-1], wire.Append(nil, r.State)) {
		r.Errorf("a command that failed with %q changed the state", result.Err)
	}
	return result
}

// admitFirstEvent admits the event that booking's plans are for.
func (r *replica) admitFirstEvent() {
	r.must(&shard.Verdict{Stage: shard.Admitted, Order: shard.Order{Event: 1, Revision: 1, Start: now + 10, End: turn}})
}

// try first admits event 1 for a booking that promises nothing, if the shard has no such event. No permit would allow its plans otherwise.
func (r *replica) try(change shard.Change) *shard.Result {
	if book, ok := change.(*shard.Book); ok && book.Promise == nil && r.Event(1) == nil && r.Level.Has(wire.Format7) {
		r.admitFirstEvent()
		book.Basis++
	}
	return r.apply(&shard.Command{Level: r.Level, Epoch: term, At: r.at.Start(), Change: change})
}

func (r *replica) must(change shard.Change) *shard.Result {
	r.Helper()
	result := r.try(change)
	if result.Err != nil || len(result.Refused) > 0 {
		r.Fatalf("%T: %v %v", change, result.Err, result.Refused)
	}
	return result
}

// checkSnapshotsEqualReplay starts a replica from each snapshot, and demands that the rest of the log leads to the same bytes.
func (r *replica) checkSnapshotsEqualReplay() {
	for from, snapshot := range r.snapshots {
		state := shard.New()
		err := wire.Decode(snapshot, state)
		for i, entry := range r.log[from:] {
			var command shard.Command
			err = errors.Join(err, wire.Decode(entry, &command))
			state.Apply(&command, term, uint64(from+i+1))
		}
		if err != nil || !bytes.Equal(wire.Append(nil, state), wire.Append(nil, r.State)) {
			r.Errorf("replay from entry %d differs (error: %v)", from+1, err)
		}
	}
}

func (r *replica) account(device string) *ledger.Account {
	slot, _, _ := r.Lookup(device)
	return r.Account(slot)
}

// booking gives a device an hour's turn.
func (r *replica) booking(device string, slot protocol.Minute) *shard.Book {
	account := r.account(device)
	d := &r.Devices[account.Slot]
	t := r.Transformers[d.Transformer]
	plan := &protocol.Plan{Version: r.NextVersion(account), Events: []protocol.EventID{1}, CutEnd: turn, Restart: slot}
	plan.Caps = plan.Caps.Then(now+10, 0).Then(slot, pump).Then(slot+60, protocol.Free)
	plan.AdoptBy = min(account.AdoptBy(plan, r.at), slot)
	booking := ledger.Booking{
		Headroom: ledger.Headroom{Limit: t.Limit, From: now, Other: make([]protocol.Watts, 20), Reserve: make([]protocol.Watts, 20)},
		Normal:   make([]protocol.Watts, len(t.Ledger.Accounts)),
		Grants:   []ledger.Grant{{Account: int(d.Account), Plan: plan}},
	}
	return &shard.Book{Section: t.Section, Basis: r.Sections[t.Section].Basis, Parts: []shard.Part{{Transformer: d.Transformer, Basis: t.Basis, Firm: 1000, Booking: booking}}}
}

func (r *replica) acknowledge(device string) {
	account := r.account(device)
	r.must(&shard.Reports{Statements: []shard.Statement{{Slot: account.Slot, Serial: r.Devices[account.Slot].Serial, Held: account.Issued}}})
}

func (r *replica) granted(transformer string, m protocol.Minute) protocol.Watts {
	i, _ := r.FindTransformer(transformer)
	var d ledger.Draft
	d.Open(&r.Transformers[i].Ledger, ledger.Headroom{}, nil, r.at, m+1)
	return d.Granted[m-r.at]
}

func TestDeposedOwnerCannotGrant(t *testing.T) {
	r := newReplica(t)
	if err := r.apply(&shard.Command{Epoch: term - 1, At: now.Start(), Change: r.booking("a", turn)}).Err; !errors.Is(err, shard.ErrFenced) {
		t.Errorf("got %v", err)
	}
}

func TestSameHeadroomIsNeverGrantedTwice(t *testing.T) {
	r := newReplica(t)
	r.admitFirstEvent()
	first, second := r.booking("a", turn), r.booking("b", turn)
	r.must(first)
	result := r.try(second)
	if len(result.Refused) != 1 || len(result.Record.Blocks) > 0 || len(result.Devices) > 0 || r.granted("t", turn) != pump {
		t.Errorf("%+v, with %d W granted", result, r.granted("t", turn))
	}
}

func TestRunningMinuteKeepsTheHeadroomThatWasGrantedInIt(t *testing.T) {
	r := newReplica(t)
	r.holdNextPlan()
	forecast := r.booking("b", turn)
	forecast.Parts[0].Booking.Grants = nil
	forecast.Parts[0].Booking.Normal[0] = 1000
	r.at = turn
	r.must(&shard.FreeHome{Home: "a", Force: true})
	r.acknowledge("a")
	forecast.Parts[0].Basis = r.Transformers[0].Basis
	committed := r.must(forecast).Record.Blocks[0].Headroom.Committed
	if committed.At(turn) != pump || committed.At(turn+1) != limit-1000-pump/4 {
		t.Errorf("it commits %v, want %d W in the running minute", committed, pump)
	}
}

func TestRefusedBookingLowersTheOffer(t *testing.T) {
	r := newReplica(t)
	r.must(r.booking("a", turn))
	book := r.booking("b", turn)
	book.Promise = &shard.Promise{Order: shard.Order{Event: 2, Revision: 1, Start: now + 10, End: turn}, Firm: 1500, Reserve: true}
	r.try(book)
	if c := r.Event(2).Commitment(0); c.Promised.At(now+10) != 500 || c.Limits[0].Reason != schema.ReasonRefused {
		t.Errorf("%+v", c)
	}
}

func TestBookingPlannedBeforeAChangeIsRefused(t *testing.T) {
	for name, change := range map[string]shard.Change{
		"derating":    &shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{{ID: "t", Feeder: "elm", Limit: limit - 1}}}},
		"move":        departure("b", 1),
		"unenrolment": &shard.Unenrol{Home: "a"},
		"new order":   &shard.Verdict{Stage: shard.Admitted, Order: shard.Order{Event: 1}},
		"freeze":      &shard.Freeze{Frozen: true},
		"restore":     &shard.Restore{Generation: 1},
	} {
		r := newReplica(t)
		book := r.booking("a", turn)
		r.must(change)
		result := r.try(book)
		if len(result.Refused) > 0 {
			result.Err = result.Refused[0].Err
		}
		if !errors.Is(result.Err, shard.ErrStale) {
			t.Errorf("after a %s: %v", name, result.Err)
		}
	}
}

func TestOnlyAnOptOutWithinReachOutdatesABooking(t *testing.T) {
	for ahead, outdates := range map[protocol.Minute]bool{protocol.Horizon: true, 5 * protocol.Horizon: false} {
		r := newReplica(t)
		book, row := r.booking("a", turn), r.FindHome("b").Home
		row.OptOuts = grid.Spans{{From: now + ahead, Until: now + ahead + 60}}
		r.must(&shard.Enrol{Fleet: grid.Fleet{Homes: []grid.Home{row}}})
		if refused := r.try(book).Refused; len(refused) > 0 != outdates || len(r.FindHome("b").OptOuts) != 1 {
			t.Errorf("with an opt-out %d minutes ahead, the refusals are %v", ahead, refused)
		}
	}
}

func TestMedicalHomeIsNeverGivenAPlan(t *testing.T) {
	r := newReplica(t)
	r.must(&shard.Enrol{Fleet: grid.Fleet{Homes: []grid.Home{{ID: "a", Transformer: "t", Medical: true}}}})
	if len(r.try(r.booking("a", turn)).Refused) != 1 {
		t.Error("the booking was accepted")
	}
}

func TestBookingCannotAssumeAHigherLimit(t *testing.T) {
	r := newReplica(t)
	book := r.booking("a", turn)
	book.Parts[0].Booking.Headroom.Limit++
	if len(r.try(book).Refused) != 1 {
		t.Error("the booking was accepted")
	}
}

func TestMovedHomeIsChargedOnBothTransformersUntilItAcknowledgesANewerPlan(t *testing.T) {
	r := newReplica(t)
	r.must(r.booking("a", turn))
	r.must(r.booking("b", turn+120))
	moved := r.must(&shard.Enrol{Fleet: grid.Fleet{Homes: []grid.Home{{ID: "a", Transformer: "u"}}}})
	if committed := moved.Record.Blocks[0].Headroom.Committed.At(turn); committed != pump {
		t.Errorf("the record has %d W of headroom for the plan that it brought", committed)
	}
	r.acknowledge("b")
	r.acknowledge("a")
	r.must(r.booking("a", turn+60))
	if r.granted("t", turn) != pump || r.granted("u", turn) != pump {
		t.Fatal("want both to charge it")
	}
	r.acknowledge("a")
	r.must(&shard.Sweep{})
	if r.granted("t", turn) != 0 || r.granted("u", turn+60) != pump || r.account("b").Held != 1 || len(r.Transformers[0].Ledger.Accounts) != 1 {
		t.Error("want only the new transformer to charge it, and its neighbour's account unharmed")
	}
}

func TestMoveBetweenShardsHandsOverCounterAndPlans(t *testing.T) {
	from, to := newReplica(t), &replica{T: t, State: shard.New(), at: now}
	t.Cleanup(to.checkSnapshotsEqualReplay)
	to.must(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{{ID: "v", Feeder: "oak", Limit: pump}}}})
	from.must(from.booking("a", turn))
	from.acknowledge("a")
	from.must(from.booking("a", turn+60))
	from.must(&shard.Revoke{Device: "a", Serial: 3})

	handover := from.letGo(1)
	if !bytes.Equal(handover, from.letGo(1)) {
		t.Error("a repeat gave another handover")
	}
	arrival := arrivalAt("v", handover, 2)
	to.must(arrival)
	_, _, stayed := from.Lookup("a")
	_, serial, _ := to.Lookup("a")
	if stayed || serial != 3 || to.NextVersion(to.account("a")) != 3 || from.granted("t", turn+90) != pump || to.granted("v", turn) != pump || to.granted("v", turn+90) != pump {
		t.Fatalf("stayed %v, serial %d, account %+v", stayed, serial, to.account("a"))
	}
	to.acknowledge("a")
	if to.must(arrival); to.account("a").Held != 2 {
		t.Error("a repeat of the arrival undid an acknowledgement")
	}
	from.must(arrivalAt("t", to.letGo(3), 4))
	if from.account("a").Held != 2 || from.granted("t", turn+90) != pump {
		t.Errorf("after moving back: %+v, with %d W granted", from.account("a"), from.granted("t", turn+90))
	}
}

func TestRevocationOutlastsUnenrolmentAndAMove(t *testing.T) {
	from, to := newReplica(t), &replica{T: t, State: shard.New(), at: now}
	from.must(&shard.Revoke{Device: "a", Serial: 3})
	from.must(&shard.Unenrol{Home: "a"})
	to.must(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{{ID: "v", Feeder: "oak", Limit: pump}}}})
	to.must(arrivalAt("v", from.letGo(1), 2))
	if _, serial, _ := to.Lookup("a"); serial != 3 {
		t.Errorf("the serial is %d", serial)
	}
}

func TestDelayedRepeatCannotUndoALaterChange(t *testing.T) {
	r := newReplica(t)
	for _, version := range []shard.Version{7, 8, 7} {
		r.must(&shard.Update{Version: version, Settings: &shard.Settings{Freeze: shard.Freeze{Frozen: version == 7}}})
	}
	if r.Frozen {
		t.Error("the shard is frozen again")
	}
}

func TestOneWildClockReadingErasesNoPlan(t *testing.T) {
	r := newReplica(t)
	r.must(r.booking("a", turn))
	r.at = now + 100*protocol.Horizon
	r.must(&shard.Sweep{})
	if r.at = now; r.granted("t", turn) != pump {
		t.Error("the plan is gone")
	}
}

func TestStatementUnderAnOldCredentialIsVoid(t *testing.T) {
	r := newReplica(t)
	r.must(&shard.Revoke{Device: "a", Serial: 1, Reset: true})
	r.must(&shard.Reports{Statements: []shard.Statement{{Slot: 0, Notes: []protocol.Note{{Number: 9, Kind: protocol.NoteFloorRun}}}}})
	if r.Devices[0].Recorded() != 0 {
		t.Error("a note from before the reset would hide the first nine after it")
	}
}

func TestFaultyImportChangesNothing(t *testing.T) {
	r := newReplica(t)
	fleet := grid.Fleet{Transformers: []grid.Transformer{{ID: "w", Feeder: "ash"}}, Devices: []grid.Device{{ID: "x", Home: "nowhere"}}}
	if r.try(&shard.Enrol{Fleet: fleet}).Err == nil {
		t.Error("a device with no home was enrolled")
	}
}

func TestWeatherReplacesOnlyItsOwnSpan(t *testing.T) {
	r := newReplica(t)
	points := func(outdoor protocol.CentiC, minutes ...protocol.Minute) (points []grid.Temperature) {
		for _, m := range minutes {
			points = append(points, grid.Temperature{At: now + m, Outdoor: outdoor})
		}
		return points
	}
	r.must(&shard.Update{Version: 1, Weather: []grid.Weather{{Zone: "z", Points: points(1, -60*protocol.Horizon, 0, 10, 20, 30)}}})
	r.must(&shard.Update{Version: 2, Weather: []grid.Weather{{Zone: "z", Points: points(2, 5, 20)}}})
	if want := slices.Concat(points(1, 0), points(2, 5, 20), points(1, 30)); !slices.Equal(r.Weather[0].Points, want) {
		t.Errorf("got %v, want %v", r.Weather[0].Points, want)
	}
}

func TestEveryChangeSurvivesEncoding(t *testing.T) {
	order := shard.Order{Event: 1, Revision: 2, Start: 3, End: 4, Feeders: []string{"elm"}, Shed: "t", AskPerHome: 5, CeilingPct: 6}
	book := newReplica(t).booking("a", turn)
	book.Promise = &shard.Promise{Order: order, Reserve: true, Firm: 4, Limits: []shard.Limit{{Transformer: 1, Asked: 2, Firm: 3, Reason: "load"}}}
	for _, change := range []shard.Change{
		book, &shard.Verdict{Stage: shard.Admitted, Order: order}, &shard.Unenrol{Home: "a"},
		departure("a", 1), arrivalAt("t", []byte{1}, 2), &shard.Revoke{Device: "a", Serial: 1, Reset: true},
		&shard.Freeze{Frozen: true}, &shard.Retain{FirstEvent: 1, FirstDay: 2}, &shard.Restore{Generation: 1}, &shard.Fence{Slots: []grid.Slot{1}}, &shard.Sweep{ReportGap: 1},
		&shard.FreeHome{Home: "a", Action: record.Action{Operator: "b", RequestID: "c", Reason: "d"}},
		&shard.Learn{Section: 1, Models: []byte{2}, Totals: []byte{3}, Finals: []shard.Final{{Event: 4, Figures: []byte{5}}}},
		&shard.Reports{Statements: []shard.Statement{{Slot: 1, Serial: 2, Held: 3, Declined: 4, Notes: []protocol.Note{{Number: 5, Kind: 6, At: 7, Plan: 8, Until: 9}}}}},
	} {
		command, decoded := shard.Command{Level: wire.CurrentFormat, Epoch: 1, Number: 2, At: 4, Change: change}, shard.Command{}
		if err := wire.Decode(wire.Append(nil, &command), &decoded); err != nil || !reflect.DeepEqual(command, decoded) {
			t.Errorf("%T came back as %+v (error: %v)", change, decoded.Change, err)
		}
	}
}

func TestOtherFormatIsRefused(t *testing.T) {
	encoded := wire.Append(nil, shard.New())
	encoded[1]++
	if !errors.Is(wire.Decode(encoded, shard.New()), wire.ErrNewer) {
		t.Error("a snapshot of the next format was read")
	}
}

func TestEnrolmentIsRecognisedInTheLog(t *testing.T) {
	for change, want := range map[shard.Change]bool{
		&shard.Enrol{}: true, &shard.Update{}: true, &shard.Revoke{Device: "d"}: true, &shard.Book{}: false, &shard.Reports{}: false,
	} {
		entry := wire.Append(nil, &shard.Command{Epoch: 300, Number: 1 << 20, At: 1 << 40, Change: change})
		if shard.ChangesEnrolment(entry) != want {
			t.Errorf("a %T is taken for enrolment: %t", change, !want)
		}
	}
	if shard.ChangesEnrolment(nil) {
		t.Error("a leader's empty first entry is taken for enrolment")
	}
}

func TestADeviceThatReturnsAcknowledgesNothingTwice(t *testing.T) {
	r := newReplica(t)
	r.must(&shard.Verdict{Order: shard.Order{Event: 1, Revision: 1, Start: now + 10, End: turn}, Stage: shard.Admitted})
	r.must(r.booking("a", turn))
	r.acknowledge("a")
	device := r.Devices[0].Device
	r.must(&shard.Unenrol{Home: "a"})
	for r.Devices[0].Standing != shard.Gone {
		r.at += 60
		r.must(&shard.Sweep{})
	}
	r.must(&shard.Enrol{Fleet: grid.Fleet{Homes: []grid.Home{{ID: "a", Transformer: "t"}}, Devices: []grid.Device{device}}})
	again := r.must(&shard.Reports{Statements: []shard.Statement{{Slot: 0, Serial: r.Devices[0].Serial, Held: r.account("a").Issued}}})
	for _, block := range again.Record.Blocks {
		if len(block.Entries) > 0 {
			t.Errorf("the record gains %+v", block.Entries)
		}
	}
}

func TestANewRatingReachesTheAccountThatAMovedHomeLeftBehindAsASnapshotWould(t *testing.T) {
	for _, level := range []wire.Level{wire.Format5, wire.Format6} {
		r := newReplica(t)
		r.Level, r.RatedAlike, r.log, r.snapshots = level, false, nil, nil
		r.must(r.booking("a", turn))
		r.must(&shard.Enrol{Fleet: grid.Fleet{Homes: []grid.Home{{ID: "a", Transformer: "u"}}}})
		rerate := &shard.Enrol{Fleet: grid.Fleet{Devices: []grid.Device{{ID: "a", Home: "a", Kind: grid.HeatPump, Rated: 2 * pump}}}}
		r.apply(&shard.Command{Epoch: term, At: r.at.Start(), Level: level, Change: rerate})
		r.apply(&shard.Command{Epoch: term, At: r.at.Start(), Level: wire.Format6, Change: &shard.Fence{}})
		r.log, r.snapshots = nil, nil // a new state cannot replay format 5
		loaded := shard.New()
		if err := wire.Decode(wire.Append(nil, r.State), loaded); err != nil {
			t.Fatal(err)
		}
		if live, read := r.Transformers[0].Ledger.Accounts[0].Nameplate, loaded.Transformers[0].Ledger.Accounts[0].Nameplate; live != read {
			t.Errorf("from level %d the live state has %+v, and its snapshot %+v", level, live, read)
		}
	}
}

func TestALimitsStepsAreLoggedOnce(t *testing.T) {
	r := newReplica(t)
	r.apply(&shard.Command{Epoch: term, At: r.at.Start(), Level: wire.Format6, Change: &shard.Fence{}})
	week := budget.Budget{Key: budget.Key{Order: 1}}
	for i := range protocol.Minute(672) {
		week.Limit = append(week.Limit, protection.Step{From: now + 15*i, Watts: protocol.Watts(1000 + i)})
	}
	settings := func(version shard.Version, budgets ...budget.Budget) *shard.Update {
		return r.Abridged(&shard.Update{Version: version, Settings: &shard.Settings{Budgets: budgets}})
	}
	r.must(settings(1, week))
	again, late := settings(2, week), settings(4, week)
	if r.must(again); len(r.log[len(r.log)-1]) > 100 || !slices.Equal(r.Budgets[0].Limit, week.Limit) {
		t.Errorf("the entry has %d bytes, and leaves %d steps", len(r.log[len(r.log)-1]), len(r.Budgets[0].Limit))
	}
	if r.must(settings(3)); r.try(late).Err == nil {
		t.Errorf("an update that counts on steps which have gone leaves %+v", r.Budgets)
	}
	r.must(settings(5, week))
	raised, putBack := settings(6, budget.Budget{Key: week.Key, Limit: week.Limit[600:]}), settings(7, week)
	if r.must(raised); r.try(putBack).Err != nil {
		r.must(settings(7, week))
	}
	if !slices.Equal(r.Budgets[0].Limit, week.Limit) {
		t.Errorf("a limit that was put back while its change was on its way has %d steps", len(r.Budgets[0].Limit))
	}
}

func TestAnOverrideKeepsPlansFromTheHomesOtherDevices(t *testing.T) {
	r := newReplica(t)
	tank := &shard.Enrol{Fleet: grid.Fleet{Devices: []grid.Device{{ID: "tank", Home: "a", Kind: grid.WaterHeater, Rated: pump}}}}
	tank.Fleet.Transformers = []grid.Transformer{{ID: "t", Feeder: "elm", Limit: 10 * pump}}
	r.must(tank)
	r.must(&shard.Update{Version: 1, Settings: &shard.Settings{Protections: []protection.Order{{ID: 1, From: now, Until: protection.Standing}}}})
	heater := &r.Devices[r.account("a").Slot]
	heater.OverriddenUntil = now + 600
	heater.Diary.Set(shard.Diary{Episodes: []grid.Episode{{Kind: grid.Overridden, From: now - 20, By: now - 20, Until: now + 600}}})
	r.log, r.snapshots = nil, nil // no entry led to this
	book := r.booking("tank", turn)
	plan := book.Parts[0].Booking.Grants[0].Plan
	plan.Events, plan.CutEnd, plan.Restart = nil, plan.End(), plan.End()
	result := r.try(book)
	if len(result.Refused) == 0 {
		t.Errorf("the booking gets %v %v", result.Err, result.Refused)
	}
}
