package server_test

import (
	"fmt"
	"strings"
	"testing"

	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

func TestARefusedStatementMayBeCorrectedUnderItsID(t *testing.T) {
	u := simulated(t, 1)
	u.load()
	u.check(u.admin.SetProgramme(u.ctx, schema.Programme{Name: "autumn", From: evening.AddDate(0, -3, 0), Until: evening.AddDate(0, -2, 0), Currency: "JPY", RatePerKWh: "80"}))
	issue := func(shown string) error {
		_, err := u.admin.WithRequestID("autumn").IssueStatement(u.ctx, schema.Issue{Programme: "autumn", Until: evening.AddDate(0, -2, 0), ShownAmount: shown}, false)
		return err
	}
	u.expect(schema.Conflict, issue("12"))
	u.check(issue("0"))
	u.check(issue(""))
}

func TestAStatementHasAllOfAnImportOrNone(t *testing.T) {
	short.Skip(t)
	u := simulated(t, 1)
	u.load()
	u.check(u.admin.SetProgramme(u.ctx, schema.Programme{Name: "autumn", From: evening.AddDate(0, -3, 0), Until: evening.AddDate(0, -2, 0), Currency: "JPY", RatePerKWh: "80"}))
	fleet := town(3, 700)
	must(u.admin.ImportFleet(u.ctx, fleetcsv.WriteFleet(fleet), schema.ImportOptions{Confirm: true}))(t)
	give := func(n int) error {
		homes := fmt.Appendf(nil, "home_id,account_number\n%s,owner%d\n%s,owner%[2]d\n", fleet.Homes[0].ID, n, fleet.Homes[len(fleet.Homes)-1].ID)
		_, err := u.admin.ImportFleet(u.ctx, map[string][]byte{schema.TableHomes: homes}, schema.ImportOptions{Confirm: true})
		return err
	}
	u.check(give(0))
	done := make(chan error, 1)
	go func() {
		var err error
		for n := 1; n < 60 && err == nil; n++ {
			err = give(n)
		}
		done <- err
	}()
	for len(done) == 0 && !t.Failed() {
		var text strings.Builder
		if u.check(u.admin.ExportDraftStatement(u.ctx, "autumn", schema.Period{}, "csv", &text)); strings.Count(text.String(), "owner") != 1 {
			t.Error("two homes that always share an account have two")
		}
	}
	u.check(<-done)
}
