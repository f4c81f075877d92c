package server_test

import (
	"context"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// restoredInDoubt books a cut on each of three feeders, and restores that backup on the next day. Devices then send back
// only the version of a later plan, so nothing shows whether the cuts were made.
func restoredInDoubt(t *testing.T) *utility {
	calendar := clock.Clock{Origin: time.Now(), Start: protocol.InstantOf(evening), Speed: 60}
	old := start(t, local.Options{Servers: 1, Clock: calendar})
	old.load()
	old.check(old.admin.SetProgramme(old.ctx, schema.Programme{Name: "winter", From: evening.AddDate(0, -1, 0), Until: evening.AddDate(0, 2, 0), Currency: "USD", RatePerKWh: "1"}))
	devices := old.connect(old.Servers()...)
	before, stop := context.WithCancel(old.ctx)
	go followPlans(before, calendar, devices)
	for _, feeder := range []string{"f0", "f1", "f2"} {
		call := smallCall(feeder, feeder)
		call.Start, call.AskKWPerHome = evening.Add(100*time.Minute), 1
		old.awaitArmed(old.call(old.admin, call).ID)
	}
	time.Sleep(3 * time.Second) // for the totals from which the cuts are measured to be saved
	path, server := old.saveBackup(), old.Servers()[0]
	server.Kill()
	stop()
	for _, d := range devices {
		d.send(func() {
			d.report.Held += 5
			d.plan = &protocol.Plan{Version: d.report.Held, AdoptBy: 1}
		})
	}

	dir := filepath.Join(t.TempDir(), "restored")
	must(setup.Restore(dir, path, 0, []setup.Founder{{Name: server.Name, Addresses: server.Addresses}}))(t)
	calendar.Start = calendar.Start.Add(16 * protocol.Hour)
	old.setClock(filepath.Join(dir, server.Name), calendar)
	u := start(t, local.Options{Dir: dir})
	go followPlans(u.ctx, calendar, devices)
	return u
}

func TestRowsThatARestoreLeavesInDoubtWaitForARuling(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := restoredInDoubt(t)
	u.eventually("every event waits for a ruling", func() bool {
		return u.hasAlarm("rows_held:1") && u.hasAlarm("rows_held:2") && u.hasAlarm("rows_held:3")
	})
	issue := schema.Issue{Programme: "winter", Until: evening.Add(6 * time.Hour)}
	if _, err := u.admin.IssueStatement(u.ctx, issue, false); err == nil || !strings.Contains(err.Error(), "rebound event rule 1 made") {
		t.Fatalf("issuing a statement gave %v", err)
	}
	total := func(id protocol.EventID) schema.SettlementTotal { return must(u.admin.SettlementTotal(u.ctx, id))(t) }
	held := total(1)
	if len(held.Held) != 1 || held.Held[0].KWh < 10 || held.SettledKWh > 0.5 || held.CutKWh > 0.5 || held.Provisional < held.Held[0].Rows {
		t.Fatalf("before any ruling, the total is %+v", held)
	}

	_, err := u.admin.Change(u.ctx, 2, schema.ChangeRequest{ByMin: -60})
	if err == nil || !strings.Contains(err.Error(), "rule 2 cancelled") {
		t.Errorf("shortening it to nothing gave %v", err)
	}
	for code, request := range map[schema.Code]schema.RulingRequest{
		schema.Invalid:  {Answer: schema.AnswerMade, KWh: 20_000},
		schema.Conflict: {Answer: schema.AnswerTwoMeters},
	} {
		_, err := u.admin.Rule(u.ctx, 1, request, false)
		u.expect(code, err)
	}
	_, err = u.admin.Rule(u.ctx, 1, schema.RulingRequest{Answer: schema.AnswerMade, ShownKWh: new(1.0)}, false)
	u.expect(schema.Conflict, err)
	_, err = u.once(u.Servers()[0], u.addOperator("olga", schema.RoleOperator)).Rule(u.ctx, 1, schema.RulingRequest{Answer: schema.AnswerMade}, false)
	u.expect(schema.Forbidden, err)

	u.command("event", "rule", "1", "made", "--yes", "--profile", u.ProfilePath())
	u.command("event", "rule", "2", "cancelled", "--yes", "--profile", u.ProfilePath())
	u.command("event", "rule", "3", "made", "--kwh", "6", "--yes", "--profile", u.ProfilePath())
	if again := must(u.admin.Rule(u.ctx, 1, schema.RulingRequest{Answer: schema.AnswerMade}, false))(t); again.SizedBy != schema.SizedByEstimate {
		t.Errorf("a repeat gave %+v", again)
	}
	_, err = u.admin.Rule(u.ctx, 1, schema.RulingRequest{Answer: schema.AnswerCancelled}, false)
	u.expect(schema.Conflict, err)

	var sum float64
	for id, want := range map[protocol.EventID]float64{1: held.Held[0].KWh, 2: 0, 3: 6} {
		got := total(id)
		if sum += got.SettledKWh; math.Abs(got.SettledKWh-want) > 0.5 || math.Abs(got.UnsettledKWh) > 1 || len(got.Held)+got.Provisional > 0 || len(got.Rulings) != 1 {
			t.Errorf("event %d should pay %.1f kWh, and its total is %+v", id, want, got)
		}
	}
	var statement schema.Statement
	u.eventually("the statement is issued", func() bool { statement, err = u.admin.IssueStatement(u.ctx, issue, false); return err == nil })
	if math.Abs(statement.PaidKWh-sum) > 0.001 || u.alarmed("rows_held") {
		t.Errorf("the rows have %.3f kWh, and the statement %.3f; or the alarm stays", sum, statement.PaidKWh)
	}
	if !slices.ContainsFunc(u.record(schema.RecordQuery{Event: 2})[schema.EntryAction], func(e schema.Entry) bool {
		return e.Action.Verb == schema.VerbRule && e.Action.Operator == "admin" && strings.Contains(e.Action.Detail, "ruled cancelled")
	}) {
		t.Error("the record lacks the ruling")
	}
}
