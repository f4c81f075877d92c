package control_test

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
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

// changeAccount gives home c the account "new", on a time that the leader trusts.
func (c *cluster) changeAccount(unproven protocol.Millis) {
	c.Helper()
	c.importAccounts("home_id,account_number|c,new", unproven)
}

func (c *cluster) importAccounts(file string, unproven protocol.Millis) {
	c.Helper()
	review, err := c.review(rowsOf(c.T, file))
	if err != nil {
		c.Fatal(err)
	}
	c.must(&control.Command{Change: &control.Import{Rows: review.Rows}, TrustedAt: true, Unproven: unproven, Proposed: control.Timer{Run: 7}})
	c.state = recode(c.T, c.state)
}

// sweepAt is a Sweep by a leader whose timers know the age of changeAccount, unless that is zero.
func (c *cluster) sweepAt(now protocol.Instant, unproven, age protocol.Millis) {
	c.Helper()
	c.now = now
	c.must(&control.Command{Change: &control.Sweep{Unproven: unproven, Imports: c.state.ImportAges(func(timer control.Timer) (protocol.Millis, bool) {
		return age, age != 0 && timer.Run == 7
	})}})
}

func (c *cluster) wantChangeBetween(before, after protocol.Minute) {
	c.Helper()
	if payee, _, _ := c.state.Directory.Payee("c"); payee.At(before) != "old" || payee.At(after) != "new" {
		c.Errorf("got %+v, want a change after minute %d and by %d", payee, before, after)
	}
}

func TestTimersDateAnAccountThatWasImportedOnAWrongTime(t *testing.T) {
	const hour = protocol.Hour
	for name, wrong := range map[string]struct{ by, unproven protocol.Millis }{
		"clocks ahead": {24 * hour, 29 * hour}, "clocks behind": {-4 * hour, hour}, "set back": {-13 * hour, 0}, "right": {0, 5 * hour},
	} {
		t.Run(name, func(t *testing.T) {
			c := street(t)
			c.sync("home_id,account_number|c,old")
			c.sweepAt(c.now, 0, 0)
			imported := c.now.Add(5 * hour)
			c.sweepAt(imported.Add(wrong.by), wrong.unproven, 0)
			c.changeAccount(wrong.unproven)
			c.sweepAt(c.now.Add(hour), wrong.unproven, hour)
			c.sweepAt(imported.Add(2*hour), 0, 2*hour)
			c.wantChangeBetween(imported.Minute()-1, imported.Minute())
			c.sweepAt(imported.Add(50*hour), 47*hour, 3*hour) // a leap that nothing proves
			c.wantChangeBetween(imported.Minute()-1, imported.Minute())
			if c.sweepAt(imported.Add(51*hour), 0, 51*hour); len(c.state.UndatedTimers()) > 0 {
				t.Error("the timer is still followed")
			}
		})
	}
}

func TestATimeThatIsSetBackGivesNoPastEventToANewAccount(t *testing.T) {
	for _, unproven := range []protocol.Millis{0, protocol.Hour} {
		c := street(t)
		c.sync("home_id,account_number|c,old")
		slip, start := c.now, c.now.Add(protocol.Hour)
		c.must(control.CallCommand("ann", schema.Call{AskKWPerHome: 0.1, ReboundCeilingPct: 200, Start: start.Time(), DurationMin: 60})) // no shard answers, since these homes would be refused
		imported := start.Add(12 * protocol.Hour)
		c.sweepAt(imported, unproven, 0)
		c.changeAccount(unproven)
		for _, now := range []protocol.Instant{slip, imported.Add(protocol.Hour)} {
			c.sweepAt(now, 0, 0)
			c.wantChangeBetween(start.Minute(), imported.Minute())
		}
	}
}

func TestAnImportOnATimeThatWasSetBackErasesNoAccount(t *testing.T) {
	const hour = protocol.Hour
	c := street(t)
	c.sync("home_id,account_number|c,first")
	slip, moved, imported := c.now, c.now.Add(hour), c.now.Add(14*hour)
	c.sync("home_id,account_number,account_from|c,old," + moved.Time().Format(time.RFC3339))
	c.sweepAt(imported, 0, 0)
	c.sweepAt(slip, 0, 0)
	c.changeAccount(0)
	c.sweepAt(slip.Add(hour), 0, hour)
	if payee, _, _ := c.state.Directory.Payee("c"); payee.At(moved.Minute()-1) != "new" || len(c.state.Directory.HomesOf("old")) > 0 {
		t.Errorf("while that time stands, it does not overrule the later date: %+v", payee)
	}
	c.sweepAt(imported.Add(2*hour), 0, 2*hour)
	c.wantChangeBetween(moved.Minute(), imported.Minute())
	c.wantChangeBetween(imported.Minute()-1, imported.Minute())
}

func TestADatedAccountErasesNoneThatWasImportedOnClocksAhead(t *testing.T) {
	const hour = protocol.Hour
	c := street(t)
	c.sync("home_id,account_number|c,old")
	imported := c.now.Add(hour)
	c.sweepAt(imported.Add(24*hour), 25*hour, 0)
	c.changeAccount(25 * hour)
	c.importAccounts("home_id,account_number,account_from|c,next,"+imported.Add(5*hour).Time().Format(time.RFC3339), 25*hour)
	c.sweepAt(imported.Add(hour), 0, hour)
	c.wantChangeBetween(imported.Minute()-1, imported.Minute())
}

func TestACorrectedDatePaysNoAccountThatNeverHeldTheHome(t *testing.T) {
	const hour = protocol.Hour
	for name, test := range map[string]struct {
		booked, provenLater bool
		unproven            protocol.Millis
	}{
		"mistyped": {}, "mistyped in doubt": {unproven: hour},
		"booked": {booked: true}, "booked in doubt": {booked: true, provenLater: true, unproven: hour},
		"booked, and still in doubt": {booked: true, unproven: hour},
	} {
		t.Run(name, func(t *testing.T) {
			c := street(t)
			c.sync("home_id,account_number|c,old")
			imported := c.now.Add(hour)
			dated := func(account string, after protocol.Millis) {
				c.importAccounts("home_id,account_number,account_from|c,"+account+","+imported.Add(after).Time().Format(time.RFC3339), 0)
			}
			if c.sweepAt(imported, test.unproven, 0); test.booked {
				dated("never", 5*hour)
			} else {
				c.importAccounts("home_id,account_number|c,never", test.unproven)
			}
			if c.changeAccount(test.unproven); test.provenLater {
				c.sweepAt(imported.Add(hour), 0, hour)
			}
			dated("new", 24*hour)
			moved := imported.Add(24 * hour).Minute()
			c.wantChangeBetween(moved-1, moved)
		})
	}
}

func TestACorrectedDateKeepsAnAccountThatProvesToHaveHeldTheHome(t *testing.T) {
	const hour = protocol.Hour
	c := street(t)
	c.sync("home_id,account_number|c,first")
	slip, moved, imported := c.now, c.now.Add(hour), c.now.Add(14*hour)
	c.sync("home_id,account_number,account_from|c,old," + moved.Time().Format(time.RFC3339))
	c.sweepAt(imported, 0, 0)
	c.sweepAt(slip, 0, 0)
	c.changeAccount(0)
	for _, from := range []protocol.Instant{imported.Add(9 * hour), imported.Add(24 * hour)} {
		c.importAccounts("home_id,account_number,account_from|c,new,"+from.Time().Format(time.RFC3339), 0)
	}
	c.sweepAt(imported.Add(2*hour), 0, 2*hour)
	left := imported.Add(24 * hour).Minute()
	c.wantChangeBetween(moved.Minute(), left)
	c.wantChangeBetween(left-1, left)
	if payee, _, _ := c.state.Directory.Payee("c"); payee.At(moved.Minute()-1) != "first" {
		t.Errorf("the first account is lost: %+v", payee)
	}
}
