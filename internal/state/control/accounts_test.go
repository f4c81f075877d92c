package control_test

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
)

func TestEachDayPaysTheAccountThatImportsGaveIt(t *testing.T) {
	c := street(t)
	for _, step := range []struct{ row, want string }{
		{"a,", "a a a a"},
		{"none,2026-12-02T00:00Z", "a - - -"},
		{"b,2026-12-04T00:00Z", "a - - b"},
		{"b,2026-12-03T00:00Z", "a - b b"},
		{"b,", "a - b b"},
		{"b,2026-12-04T00:00Z", "a - - b"},
		{"b,2026-12-01T00:00Z", "b b b b"},
	} {
		file := "home_id,account_number,account_from|c," + step.row
		c.sync(file)
		payee, position, _ := c.state.Directory.Payee("c")
		var paid []string
		for day := range 4 {
			noon := protocol.InstantOf(time.Date(2026, 12, 1+day, 12, 0, 0, 0, time.UTC)).Minute()
			if paid = append(paid, cmp.Or(payee.At(noon), "-")); c.state.Directory.Resident(position, noon).Account != payee.At(noon) {
				t.Errorf("after %q, another account is told than is paid", step.row)
			}
		}
		if got := strings.Join(paid, " "); got != step.want || c.sync(file).Homes.Unchanged != 1 {
			t.Errorf("after %q, four days pay %q, want %q; or a repeat changed the home again", step.row, got, step.want)
		}
	}
}

func TestAnAccountNumberThatHasLostItsZerosNeedsConfirming(t *testing.T) {
	c := street(t)
	c.sync("home_id,account_number|c,0048215")
	if review, err := c.review(rowsOf(t, "home_id,account_number|c,48215")); err != nil || review.Result.NeedsConfirming == nil {
		t.Errorf("got %+v, %v", review, err)
	}
}

func TestAnAccountThatWasImportedOnClocksAheadAppliesOnceTheTimeIsFound(t *testing.T) {
	c := street(t)
	c.sync("home_id,account_number|c,old")
	right := c.now.Add(protocol.Hour)
	c.now = right.Add(24 * protocol.Hour)
	c.sync("home_id,account_number|c,slip")
	c.now = c.now.Add(protocol.Hour)
	c.sync("home_id,account_number|c,new")
	c.sync("home_id,account_number,account_from|c,next," + right.Time().AddDate(0, 0, 3).Format(time.RFC3339))
	c.state, c.now = recode(t, c.state), right
	c.do(&control.Sweep{})
	payee, _, _ := c.state.Directory.Payee("c")
	for after, want := range map[protocol.Minute]string{-30: "old", 0: "new", 24*60 + 30: "new", 48 * 60: "new", 96 * 60: "next"} {
		if got := payee.At(right.Minute() + after); got != want {
			t.Errorf("an event %d minutes on pays %q, want %q", after, got, want)
		}
	}
}

// Expected to fail, as an open bug: see journal/bugs/account_dated_when_time_is_found.md.
func TestAnEventBeforeTheTimeIsFoundStillPaysTheFormerAccount(t *testing.T) {
	c := street(t)
	c.sync("home_id,account_number|c,old")
	imported := c.now.Add(protocol.Hour)
	c.now = imported.Add(24 * protocol.Hour)
	c.sync("home_id,account_number|c,new")
	c.now = imported.Add(protocol.Hour)
	c.do(&control.Sweep{})
	if payee, _, _ := c.state.Directory.Payee("c"); payee.At(imported.Minute()+30) != "old" {
		t.Error("the new account is paid, so close the bug")
	}
}
