package server_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

func TestAnEventRunsThroughAnyServer(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := simulated(t, 3)
	u.load()
	gateway := must(u.Add(u.ctx, "edge", identity.Gateway))(t)
	u.check(gateway.WaitReady(u.ctx))
	devices := u.connect(gateway, u.Servers()[0])
	a, b, c := u.via(u.Servers()[0]), u.via(u.Servers()[1]), u.via(u.Servers()[2])

	call := smallCall("first")
	preview := must(a.Preview(u.ctx, schema.PreviewRequest{Start: call.Start, DurationsMin: []int{60}, ReboundCeilingPct: 200}))(t)
	if preview.Homes != 60 || preview.Offers[0].FirmKW <= 0 {
		t.Fatalf("preview: %+v", preview)
	}
	event := u.call(b, call)
	if again := u.call(c, call); again.ID != event.ID || again.AdmittedKW != event.AdmittedKW {
		t.Fatalf("a retry gave %+v after %+v", again, event)
	}
	call.DurationMin++
	_, err := a.Call(u.ctx, call)
	u.expect(schema.Conflict, err)

	status, record := u.awaitArmed(event.ID), u.record(schema.RecordQuery{Event: event.ID})
	if len(record[schema.EntryAck]) < status.Devices.Armed || len(record[schema.EntryAction]) != 1 || record[schema.EntryAction][0].Action.Operator != "admin" {
		t.Fatalf("with %d devices armed, the record has %d acknowledgements and the actions %+v", status.Devices.Armed, len(record[schema.EntryAck]), record[schema.EntryAction])
	}
	planned := record[schema.EntryPlan][0]
	if devices[planned.Device].held() < planned.Version {
		t.Errorf("%s counts as armed without its plan", planned.Device)
	}
	ledger := must(c.Ledger(u.ctx, planned.Transformer, schema.Span{}))(t)
	if !slices.ContainsFunc(ledger.Minutes, func(m schema.LedgerMinute) bool { return m.GrantedKW > 0 }) {
		t.Errorf("the ledger of %s grants nothing", planned.Transformer)
	}
	must(a.Reduction(u.ctx, event.ID, schema.ReductionQuery{}))(t)

	considered := must(a.Change(u.ctx, event.ID, schema.ChangeRequest{RequestID: "longer", ByMin: 30, DryRun: true}))(t)
	extended := must(b.Change(u.ctx, event.ID, schema.ChangeRequest{RequestID: "longer", ByMin: 30}))(t)
	if want := event.End.Add(30 * time.Minute); !considered.Event.End.Equal(want) || !extended.Event.End.Equal(want) || extended.Event.Revision != 2 {
		t.Errorf("an extension to %v was considered as %+v and made as %+v", want, considered.Event, extended.Event)
	}
	must(c.Change(u.ctx, event.ID, schema.ChangeRequest{RequestID: "stop", Cancel: true}))(t)
	if events := must(a.Events(u.ctx))(t); len(events) != 1 || !events[0].Cancelled {
		t.Errorf("after a cancellation the events are %+v", events)
	}
}

func TestAnEventBelowItsMinimumReachesNoHome(t *testing.T) {
	t.Parallel()
	u := simulated(t, 1)
	u.load()
	devices := u.connect(u.Servers()...)
	call := smallCall("greedy")
	call.AskKWPerHome, call.MinKWPerHome = 10, 9
	event := must(u.admin.Call(u.ctx, call))(t)
	if event.Decision != schema.Refused || len(event.Limits) != 6 {
		t.Fatalf("got %+v, want a refusal with a reason for each transformer", event)
	}
	if plans := u.record(schema.RecordQuery{Event: event.ID})[schema.EntryPlan]; len(plans) > 0 {
		t.Errorf("%d plans were released", len(plans))
	}
	for id, d := range devices {
		if d.held() != 0 {
			t.Errorf("%s holds a plan", id)
		}
	}
	u.awaitArmed(u.call(u.admin, smallCall("modest")).ID)
}

func TestAHomeKeepsItsPlanAndItsStoryAcrossShards(t *testing.T) {
	t.Parallel()
	u := simulated(t, 1)
	u.load()
	devices := u.connect(u.Servers()...)
	event := u.call(u.admin, smallCall("first", "f0"))
	u.awaitArmed(event.ID)
	planned := u.record(schema.RecordQuery{Event: event.ID})[schema.EntryPlan][0]

	u.check(u.admin.MoveHome(u.ctx, planned.Home, schema.Move{Transformer: "f1-t0"}))
	if home := must(u.admin.Home(u.ctx, planned.Home))(t); home.Transformer != "f1-t0" || home.Devices[0].Held < planned.Version {
		t.Fatalf("after the move: %+v", home)
	}
	before := devices[planned.Device].held()
	u.check(u.admin.ReleaseHome(u.ctx, planned.Home, schema.Release{RequestID: "complaint", Reason: "too cold"}))
	u.eventually("the new shard reaches the device", func() bool { return devices[planned.Device].held() > before })
	var verbs []schema.Verb
	for _, e := range u.record(schema.RecordQuery{Home: planned.Home})[schema.EntryAction] {
		verbs = append(verbs, e.Action.Verb)
	}
	if want := []schema.Verb{schema.VerbImport, schema.VerbImport, schema.VerbCall, schema.VerbMove, schema.VerbRelease}; !slices.Equal(verbs, want) {
		t.Errorf("the home's record has %v, want %v", verbs, want)
	}

	u.check(u.admin.RevokeDevice(u.ctx, planned.Device))
	u.eventually("the revoked device is refused", func() (refused bool) {
		devices[planned.Device].send(func() { refused = devices[planned.Device].refused })
		return refused
	})
}

func TestACancelInAFreezeIsOutstandingUntilItIsInForce(t *testing.T) {
	t.Parallel()
	u := simulated(t, 1)
	u.load()
	u.connect(u.Servers()...)
	event := u.call(u.admin, smallCall("first"))
	u.awaitArmed(event.ID)
	planned := u.record(schema.RecordQuery{Event: event.ID})[schema.EntryPlan][0]
	u.check(u.admin.SetFreeze(u.ctx, schema.Freeze{Frozen: true}))
	u.check(u.admin.RevokeDevice(u.ctx, planned.Device))

	if answer := must(u.admin.Change(u.ctx, event.ID, schema.ChangeRequest{Cancel: true}))(t); answer.Outstanding.Silent != 1 {
		t.Errorf("the answer has %+v outstanding, want the home that cannot sign in", answer.Outstanding)
	}
	one := schema.Outstanding{Silent: 1}
	u.eventually("the others have their withdrawals", func() bool {
		return must(u.admin.Outstanding(u.ctx, schema.OutstandingQuery{}))(t) == one
	})
	views := []schema.Outstanding{
		must(u.admin.Status(u.ctx))(t).Outstanding,
		must(u.admin.EventStatus(u.ctx, event.ID))(t).Outstanding,
		must(u.admin.Home(u.ctx, planned.Home))(t).Outstanding,
	}
	if !slices.Equal(views, []schema.Outstanding{one, one, one}) {
		t.Errorf("the status, the event and the home show %+v", views)
	}
	for _, home := range town(2, 3).Homes[:3] {
		if result := must(u.admin.Release(u.ctx, home.ID, schema.Release{}))(t); result.Released != (home.ID == planned.Home) {
			t.Errorf("releasing %s gave %+v", home.ID, result)
		}
	}
}

func TestAFaultyImportChangesNothing(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := start(t, local.Options{Servers: 1})
	fleet := town(2, 2)
	fleet.Homes[7].Transformer = "nowhere"
	_, err := u.admin.ImportFleet(u.ctx, fleetcsv.WriteFleet(fleet), schema.ImportOptions{})
	u.expect(schema.Invalid, err)
	if got := must(u.admin.Fleet(u.ctx))(t); got.Transformers != 0 {
		t.Errorf("enrolled %+v", got)
	}
	// This one takes more than one log entry.
	files := fleetcsv.WriteFleet(town(3, 500))
	first := must(u.admin.ImportFleet(u.ctx, files, schema.ImportOptions{}))(t)
	second := must(u.admin.ImportFleet(u.ctx, files, schema.ImportOptions{}))(t)
	if first.Devices != (schema.Diff{Added: 15_000}) || second.Devices != (schema.Diff{Unchanged: 15_000}) {
		t.Errorf("two imports gave %+v and %+v", first.Devices, second.Devices)
	}
	must(u.admin.Home(u.ctx, "f2-t499-h9"))(t)
	u.expect(schema.Forbidden, u.admin.InjectFault(u.ctx, schema.Fault{ClockStepS: 60}))
	u.expect(schema.Forbidden, u.admin.StartClock(u.ctx, schema.ClockStart{Origin: time.Now()}))
}

func TestANewAlarmIsPostedToTheWebhook(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	var mu sync.Mutex
	var posted []string
	pager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var body struct{ Alarms []schema.Alarm }
		if err := json.NewDecoder(r.Body).Decode(&body); err != nil {
			t.Error(err)
		}
		mu.Lock()
		defer mu.Unlock()
		for _, alarm := range body.Alarms {
			posted = append(posted, alarm.ID)
		}
	}))
	defer pager.Close()
	u := start(t, local.Options{Servers: 1, Clock: fastClock})
	u.load()
	u.check(u.admin.SetSettings(u.ctx, schema.Settings{TimeZone: "UTC", AlarmWebhook: pager.URL}))
	u.check(u.admin.Derate(u.ctx, "f0-t0", schema.Derate{RequestID: "damaged", LimitKW: 1, Confirm: true}))
	u.check(u.admin.StartClock(u.ctx, schema.ClockStart{Origin: time.Now()}))
	const id = "over_without_event:f0-t0"
	u.eventually("the alarm is posted", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return slices.Contains(posted, id)
	})
	u.check(u.admin.AcknowledgeAlarms(u.ctx, []string{id}))
	if alarms := must(u.admin.Alarms(u.ctx))(t); !slices.ContainsFunc(alarms, func(a schema.Alarm) bool { return a.ID == id && a.AcknowledgedBy == "admin" }) {
		t.Errorf("after an acknowledgement the alarms are %+v", alarms)
	}
}

func TestAPreviewOfTomorrowGoesByTomorrowsWeather(t *testing.T) {
	t.Parallel()
	u := simulated(t, 1)
	u.load()
	u.connect(u.Servers()...)
	u.call(u.admin, smallCall("today"))
	offer := func() schema.Offer {
		tomorrow := schema.PreviewRequest{Start: evening.Add(44 * time.Hour), DurationsMin: []int{180}, ReboundCeilingPct: 200}
		return must(u.admin.Preview(u.ctx, tomorrow))(t).Offers[0]
	}
	cold := offer()
	thaw := []schema.Temperature{{At: evening.Add(30 * time.Hour), OutdoorC: -8}, {At: evening.Add(34 * time.Hour), OutdoorC: 12}, {At: evening.Add(72 * time.Hour), OutdoorC: 12}}
	u.check(u.admin.SetWeather(u.ctx, []schema.Weather{{Zone: "town", Points: thaw}}))
	if mild := offer(); cold.FirmKW <= 0 || mild.FirmKW > cold.FirmKW*0.8 || mild.Load[0].BaselineKW >= cold.Load[0].BaselineKW {
		t.Errorf("a cold day offers %g kW of %g, and a mild one %g of %g", cold.FirmKW, cold.Load[0].BaselineKW, mild.FirmKW, mild.Load[0].BaselineKW)
	}
}
