package owner_test

import (
	"math"
	"slices"
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func (r *rig) alarmed(code, transformer string) bool {
	return slices.ContainsFunc(r.view(owner.Query{Alarms: true}).Alarms, func(a schema.Alarm) bool { return a.Code == code && a.Transformer == transformer })
}

func TestPlanIsRepeatedWithBackOff(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.each(func(h *home) { h.deaf, h.mute = true, true })
	r.call(1)
	r.run(60)
	for id, sent := range r.sent {
		if len(sent) < 10 || len(sent) > 25 {
			t.Fatalf("%s was sent %d plans in an hour", id, len(sent))
		}
	}
}

func TestReconnectingDeviceGetsItsPlanAtOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.each(func(h *home) { h.deaf = true })
	r.call(1)
	r.each(func(h *home) {
		h.deaf = false
		r.owner.Reachable(r.now, r.slot(h))
	})
	if r.settle(); r.armed() == 0 || r.armed() != len(r.sent) {
		t.Errorf("%d of %d homes are armed", r.armed(), len(r.sent))
	}
}

func TestLatePlanIsDeclinedAndReplaced(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.each(func(h *home) { h.deaf = true })
	r.call(1)
	r.run(25)
	r.each(func(h *home) { h.deaf = false })
	r.run(3)
	if declined := len(r.entries(1, "", schema.EntryDecline)); declined == 0 || r.armed() == 0 {
		t.Errorf("%d plans declined, and %d homes armed", declined, r.armed())
	}
}

func TestShardThatMissedTheDeadlineStillJoins(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 20)
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: r.order(1)})
	if r.armed() == 0 {
		t.Error("no home is armed")
	}
}

func TestSecondReservationWaitsForTheFirstDecision(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 20)
	first, second := r.order(1), r.order(2)
	r.reserve(first)
	id := r.send(owner.Request{Reserve: &second})
	if _, answered := r.replies[id]; answered {
		t.Fatal("a reservation was built on an undecided one")
	}
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: first})
	if r.replies[id].Offer == nil {
		t.Fatalf("no offer after the decision: %+v", r.replies[id])
	}
}

func TestEventCanBeReservedAgainForMore(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 20)
	low, high := r.order(1), r.order(1)
	low.AskPerHome, high.AskPerHome = 200, 400
	first := r.reserve(low)
	again := &shard.Verdict{Stage: shard.Reserving, Order: high}
	r.change(again)
	if r.replies[r.send(owner.Request{Reserve: &low})].Err == nil {
		t.Error("a late repeat of the first ask was reserved")
	}
	second := r.reserve(high)
	r.change(again)
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: high})
	if first.RoomyHomes != 40 || second.Firm <= first.Firm || r.armed() != second.PlannedHomes {
		t.Errorf("offers of %+v and then %+v, with %d homes armed", first, second, r.armed())
	}
}

func TestDroppedBookingIsPlannedAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	order := r.order(1)
	r.stalled = true
	id := r.send(owner.Request{Reserve: &order})
	for _, command := range r.log {
		r.owner.Dropped(r.now, command)
	}
	r.log, r.stalled = nil, false
	if r.run(1); r.replies[id].Offer == nil || r.replies[id].Offer.Firm == 0 {
		t.Errorf("reply %+v", r.replies[id])
	}
}

func TestPreviewBooksNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 20)
	order, before := r.order(1), wire.Append(nil, r.state)
	reply := r.ask(owner.Request{Preview: &order})
	preview := reply.Offer
	if !slices.Equal(before, wire.Append(nil, r.state)) {
		t.Error("the preview changed the state")
	}
	offer := r.reserve(order)
	if preview.Firm != offer.Firm || preview.PlannedHomes != offer.PlannedHomes || preview.RoomyHomes != offer.RoomyHomes || len(reply.Load) == 0 {
		t.Errorf("the preview is %+v, and the offer %+v", preview, offer)
	}
}

func TestSuspectClockGrantsNothingAndTellsNoTime(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.call(1)
	r.run(1)
	r.owner.TrustClock(false)
	trusted, end := r.state.Clock, r.state.Transformers[0].Ledger.End()
	r.now = r.now.Add(30 * protocol.Hour)
	r.owner.Report(r.now, 0, &protocol.Report{At: trusted, AskTime: 7, Held: r.homes[0].heater.Held(), Notes: []protocol.Note{{Number: 1, Kind: protocol.NoteFloorRun}}})
	if sent := r.owner.Take().Downlinks; len(sent) > 0 {
		t.Errorf("answered with %+v", sent)
	}
	r.owner.Report(r.now, 1, &protocol.Report{AskTime: 8, Held: r.homes[1].heater.Held()})
	if sent := r.owner.Take().Downlinks; len(sent) != 1 || sent[0].Downlink != (protocol.Downlink{TimeEcho: 8}) {
		t.Errorf("answered a device that has no clock with %+v", sent)
	}
	order := r.order(2)
	if err := r.replies[r.send(owner.Request{Reserve: &order})].Err; err == nil || err.Code != schema.Unavailable {
		t.Errorf("reserving gave %v", err)
	}
	if r.state.Devices[0].Recorded() != 1 || r.state.Clock != trusted || r.state.Transformers[0].Ledger.End() != end {
		t.Error("want the note recorded, and no time passed in the ledger")
	}
}

func TestSuspectClockStillMeasuresUnlessDevicesContradictIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.call(1)
	r.run(15)
	r.owner.TrustClock(false)
	r.run(20)
	query := owner.Query{Reduction: &owner.ReductionQuery{Event: 1}}
	asOf := r.view(query).Reduction.AsOf
	if age := r.now.Time().Sub(asOf).Minutes(); age > 5 {
		t.Errorf("the report is %.0f minutes old", age)
	}
	wrong := r.now.Add(3 * protocol.Hour)
	r.owner.Report(wrong, 0, &protocol.Report{At: r.now, Held: r.homes[0].heater.Held()})
	if r.owner.Tick(wrong); !r.view(query).Reduction.AsOf.Equal(asOf) {
		t.Error("three hours that never passed were measured")
	}
}

func TestFreezeStopsNewPlansButNotAChangeOrARelease(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	order := r.call(1)
	r.run(15)
	r.change(&shard.Freeze{Frozen: true})
	plans := len(r.entries(1, "", schema.EntryPlan))
	order.Revision, order.End = 2, order.End+30
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	if offer := r.ask(owner.Request{Revised: &owner.Revised{Event: order.Event, Revision: order.Revision}}).Offer; offer.Firm+offer.Moving != 0 {
		t.Errorf("promised %+v for an extension that cannot be planned", offer)
	}
	if r.run(15); len(r.entries(1, "", schema.EntryPlan)) != plans {
		t.Fatal("plans were issued during the freeze")
	}
	h := r.held()
	release := &shard.FreeHome{Home: h.id, Action: record.Action{Operator: "ann", Reason: "newborn"}}
	r.change(release)
	r.send(owner.Request{Change: release})
	r.change(&shard.Freeze{})
	r.run(15)
	actions := r.entries(1, h.id, schema.EntryAction)
	if h.heater.Mode() != protocol.ModeNormal || len(actions) != 1 || actions[0].Action.Operator != "ann" {
		t.Errorf("the released home is in mode %d, with %+v in the record", h.heater.Mode(), actions)
	}
	if len(r.entries(1, "", schema.EntryPlan)) <= plans+1 {
		t.Error("the extension was not planned after the freeze")
	}
}

func TestShedTouchesOneTransformer(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4, 10)
	order := shard.Order{Event: 1, Revision: 1, Start: r.minute(2), End: r.minute(32), Shed: "t2"}
	offer := r.reserve(order)
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	r.run(15)
	plans := r.entries(1, "", schema.EntryPlan)
	if offer.PlannedHomes > 10 || offer.Firm == 0 || len(plans) == 0 || slices.ContainsFunc(plans, func(e schema.Entry) bool { return e.Transformer != "t2" }) {
		t.Errorf("offer %+v, with %d plans", offer, len(plans))
	}
}

func TestWhatCannotBeWithdrawnShowsAsAtRisk(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 20)
	r.call(1)
	r.run(20)
	r.each(func(h *home) { h.deaf, h.mute = true, true })
	derated := r.state.Transformers[0].Transformer
	derated.Limit /= 2
	r.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{derated}}})
	r.run(2)
	worst := r.view(owner.Query{Transformers: &schema.TransformerQuery{Limit: 1}}).Transformers[0]
	if worst.ID != "t0" || worst.AtRiskKW <= 0 || worst.AtRiskMin == 0 || !r.alarmed("at_risk", "t0") || r.alarmed("at_risk", "t1") {
		t.Fatalf("the worst transformer is %+v", worst)
	}
	var atRisk float64
	for _, m := range r.ledger(schema.Span{}).Minutes {
		atRisk = max(atRisk, m.AtRiskKW)
	}
	if atRisk < worst.AtRiskKW {
		t.Errorf("the ledger shows %.1f kW at risk, and the list %.1f kW", atRisk, worst.AtRiskKW)
	}
}

func TestLedgerViewRemembersTheLastHour(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.call(1)
	seen := map[int64]float64{}
	for range 100 {
		r.run(1)
		for _, m := range r.ledger(schema.Span{}).Minutes {
			if granted, past := seen[m.At.Unix()]; m.At.Equal(r.now.Time()) {
				seen[m.At.Unix()] = m.GrantedKW
			} else if past && m.GrantedKW != granted {
				t.Fatalf("%v showed %g kW granted at the time, and shows %g kW now", m.At, granted, m.GrantedKW)
			}
		}
	}
	if first := r.ledger(schema.Span{}).Minutes[0].At; !first.Equal(r.minute(-60).Start().Time()) {
		t.Errorf("at %v the view begins at %v", r.now.Time(), first)
	}
}

func TestEventStatusCountsHomes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 20)
	r.call(1)
	r.run(20)
	r.held().heater.Override(r.timer(), 0)
	r.run(1)
	r.held().mute = true
	r.run(2)
	homes := r.view(owner.Query{EventStatus: 1}).EventStatus.Homes
	if homes.Armed != r.armed() || homes.Planned != homes.Armed || homes.Overriding != 1 || homes.Silent != 1 || homes.Held != homes.Armed-1 {
		t.Errorf("%+v, with %d homes armed", homes, r.armed())
	}
}

func TestSilenceFollowsTheUsualReportInterval(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	for step := range 60 {
		for i, h := range r.homes {
			if h.mute = i%5 != step%5; !h.mute {
				r.report(h)
			}
			h.mute = true
		}
		r.run(1)
	}
	if reporting := r.view(owner.Query{Status: true}).Status.Reporting; reporting != 20 {
		t.Errorf("%d of 20 devices that report every five minutes count as reporting", reporting)
	}
}

func TestNothingIsPromisedForDevicesThatNeverReported(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.follower.Sections[0].Kept.Links, r.state.Sections[0].Kept.Links = 0, 0
	r.failOver()
	order := r.order(1)
	if offer := r.ask(owner.Request{Preview: &order}).Offer; offer.Firm != 0 {
		t.Errorf("%d W is on offer", offer.Firm)
	}
}

func TestUnenrolledHomeStaysChargedUntilItsPlanEnds(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.call(1)
	r.run(20)
	h := r.held()
	slot := r.slot(h)
	h.deaf = true // or it would be brought out at once
	r.change(&shard.Unenrol{Home: h.id})
	if r.run(5); r.state.Account(slot).End() < h.heater.Plan().End() {
		t.Fatal("the ledger forgot a plan that is in force")
	}
	h.deaf = false
	r.run(16 * 60)
	if _, _, ok := r.state.Lookup(h.device); ok || len(r.state.Transformers[0].Ledger.Accounts) != 19 {
		t.Fatal("the device never left")
	}
	r.change(&shard.Enrol{Fleet: grid.Fleet{
		Homes:   []grid.Home{{ID: h.id, Transformer: "t0", FloorBelow: 250}},
		Devices: []grid.Device{{ID: h.device, Home: h.id, Kind: grid.HeatPump, Rated: pump}},
	}})
	if issued := r.state.Account(slot).Issued; issued != h.heater.Held() {
		t.Errorf("on its return versions go on from %d, and it holds %d", issued, h.heater.Held())
	}
}

func TestFactoryResetStartsNotesAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.call(1)
	r.run(20)
	h := r.held()
	h.store = device.RAMStore{}
	r.boot(h)
	h.deaf = true
	if r.run(7); !r.alarmed("device_forgot", "t0") {
		t.Error("no alarm for a device that lost its storage")
	}
	h.deaf = false
	r.change(&shard.Revoke{Device: h.device, Serial: 1, Reset: true})
	if r.run(5); r.alarmed("device_forgot", "t0") {
		t.Error("the alarm outlasted the reset")
	}
	h.heater.Override(r.timer(), r.minute(60))
	r.run(1)
	if !slices.ContainsFunc(r.entries(0, h.id, schema.EntryNote), func(e schema.Entry) bool { return e.Note.Kind == protocol.NoteOverride }) {
		t.Error("the override was taken for a repeat of a note from before the reset")
	}
	if account := r.state.Account(r.slot(h)); account.Held != h.heater.Held() || account.Pending() > 0 {
		t.Errorf("the ledger has %+v, and the device holds %d", account, h.heater.Held())
	}
}

func TestRestoreGrantsNothingUntilLostPlansAreOver(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t, 2, 20)
	r.each(func(h *home) { h.keepsPlanToItself = true })
	backup := roundTrip(t, r.state)
	lost := r.order(1)
	lost.Feeders = []string{"elm"}
	r.reserve(lost)
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: lost})
	r.run(20)
	r.restoreTo(backup)
	r.run(1)
	if !r.alarmed("restore_pending", "t0") || r.alarmed("restore_pending", "t1") {
		t.Fatal("want doubt on the transformer with lost plans, and only there")
	}
	h := r.held()
	r.call(2)
	r.run(30)
	for _, e := range r.entries(2, "", schema.EntryPlan) {
		if e.Transformer != "t1" || e.Version.Generation() != 1 {
			t.Fatalf("granted version %x on %s", e.Version, e.Transformer)
		}
	}
	if h.heater.Held().Generation() != 0 {
		t.Fatal("a home was let out of its lost plan in mid-cut")
	}
	if r.run(14 * 60); r.alarmed("restore_pending", "t0") {
		t.Error("the doubt outlasted the lost plans")
	}
}

func TestHostileReportsChangeNothingButTheirOwnNotes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.call(1)
	r.run(15)
	h := r.held()
	slot := r.slot(h)
	charges := func() []byte { // without Begun, which any answer sets
		l := r.state.Transformers[0].Ledger
		l.Begun = protocol.Step{}
		return wire.Append(nil, &l)
	}
	before := charges()
	for i := range uint32(1000) {
		notes := []protocol.Note{{Number: 100 + i, Kind: 200, At: math.MinInt64, Plan: math.MaxUint64, Until: math.MaxInt32}}
		r.owner.Report(r.now, slot, &protocol.Report{
			Sequence: math.MaxUint64, At: math.MaxInt64, Held: protocol.Version(r.random.Uint64()), Declined: math.MaxUint64, Mode: 99,
			Power: math.MinInt32, Drawn: math.MaxInt64, Supplied: math.MinInt64, Indoor: math.MaxInt32, Notes: notes,
		})
		r.owner.Report(r.now, grid.Slot(1000+i), &protocol.Report{Held: 1})
		r.settle()
	}
	if !slices.Equal(before, charges()) {
		t.Error("the ledger changed")
	}
	if notes := len(r.entries(0, h.id, schema.EntryNote)); notes > 250 {
		t.Errorf("one device put %d notes in the record at once", notes)
	}
	r.run(30)
	r.checkHeadroom()
	if cut := r.view(owner.Query{Reduction: &owner.ReductionQuery{Event: 1}}).Reduction.MeanKW; cut < 0 || cut > 20*pump.KW() {
		t.Errorf("the reduction is %g kW", cut)
	}
}

func TestMemoryStaysFlatAndOldEventsAreArchivedThenDropped(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t, 1, 6)
	var sizes, rows []int
	for day := range protocol.EventID(30) {
		for _, event := range []protocol.EventID{2*day + 1, 2*day + 2} {
			r.change(&shard.Verdict{Stage: shard.Admitted, Order: r.order(event)})
			r.run(12 * 60)
		}
		r.change(&shard.Retain{FirstEvent: 2*max(day, 5) - 9, FirstDay: record.DayOf(r.now) - 5})
		sizes, rows = append(sizes, len(wire.Append(nil, r.state))), append(rows, len(r.record))
	}
	if sizes[29] > slices.Max(sizes[8:15])*11/10 || rows[29] > slices.Max(rows[8:15])*3/2 {
		t.Errorf("bytes of state by day: %v; rows of record: %v", sizes, rows)
	}
	if len(r.entries(1, "", schema.EntryPlan)) > 0 || len(r.entries(55, "", schema.EntryPlan)) == 0 {
		t.Error("want the first event gone from the record, and a recent one kept")
	}
	book, err := owner.OpenArchive(r.follower.Select(55, "", ""), r.record.scan)
	if err != nil || !r.view(owner.Query{Settlement: 55}).Archived {
		t.Fatalf("the event is not archived: %v", err)
	}
	if homes, _ := book.Settlements(55, nil); len(homes) == 0 || !homes[0].Final {
		t.Errorf("archived settlements: %+v", homes)
	}
}

func TestOneWildReportDoesNotSwampTheLoadShown(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.owner.Report(r.now, 0, &protocol.Report{Sequence: math.MaxUint64, Power: 1_000_000_000})
	if load := r.view(owner.Query{Status: true}).Status.LoadKW; load > 200 {
		t.Errorf("twenty homes are shown to draw %g kW", load)
	}
}
