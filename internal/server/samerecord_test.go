package server_test

import (
	"reflect"
	"slices"
	"testing"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

// A home that joins an event late gains that event's call, which is dated before it joined. So two reads of its past can differ,
// but only by what happened between them, and never by which server answered.
func TestAHomesRecordIsTheSameOnEveryServer(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := simulated(t, 3)
	u.load()
	devices, fleet := u.connect(u.Servers()...), town(3, 2)
	home := fleet.Homes[0].ID
	u.check(u.admin.SetMedical(u.ctx, home, true))
	everyHome := smallCall("first")
	everyHome.AskKWPerHome = 3
	first := u.call(u.admin, everyHome)
	u.awaitArmed(first.ID)

	var servers []*client.Client
	for _, server := range u.Servers() {
		servers = append(servers, u.via(server))
	}
	var last []schema.Entry
	readAll := func() {
		for i, server := range servers {
			var entries []schema.Entry
			u.check(server.Record(u.ctx, schema.RecordQuery{Home: home}, func(e schema.Entry) error {
				entries = append(entries, e)
				return nil
			}))
			for _, seen := range last {
				if !slices.ContainsFunc(entries, func(e schema.Entry) bool { return reflect.DeepEqual(e, seen) }) {
					t.Fatalf("server %d lacks %+v, which the one before it had", i, seen)
				}
			}
			last = entries
		}
	}
	has := func(match func(schema.Entry) bool) bool { return slices.ContainsFunc(last, match) }
	call := func(e schema.Entry) bool { return e.Action != nil && e.Action.Verb == schema.VerbCall }
	if readAll(); has(call) {
		t.Fatalf("an excluded home's record has the call: %+v", last)
	}

	u.check(u.admin.SetMedical(u.ctx, home, false))
	must(u.admin.Change(u.ctx, first.ID, schema.ChangeRequest{RequestID: "longer", ByMin: 30}))(u)
	u.eventually("the home acknowledges a plan", func() bool {
		for _, d := range devices {
			d.repeat()
		}
		readAll()
		return has(func(e schema.Entry) bool { return e.Kind == schema.EntryAck })
	})
	if !has(call) {
		t.Errorf("the home has joined the event, and its record lacks the call: %+v", last)
	}
	u.check(u.admin.MoveHome(u.ctx, home, schema.Move{Transformer: fleet.Transformers[len(fleet.Transformers)-1].ID}))
	for range 20 {
		readAll()
	}
}
