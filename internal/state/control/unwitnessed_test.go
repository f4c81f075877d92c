package control_test

import (
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// reviseUnwitnessed changes event 1 on clocks that are ahead, and for which no device has spoken.
func (c *cluster) reviseUnwitnessed(ahead protocol.Millis, change schema.ChangeRequest) error {
	command := control.ReviseCommand("ann", 1, change)
	command.At, command.Unwitnessed = c.now.Add(ahead), ahead+30*protocol.OneMinute
	command.Unproven, command.Proposed = command.Unwitnessed, control.Timer{Run: c.restarts, Elapsed: c.timer.Duration()}
	_, err := c.state.Apply(recode(c.T, command))
	return err
}

func TestAChangeOnAnUnwitnessedTimeEndsTheCutAsOneOnTheRightTimeDoes(t *testing.T) {
	short.Skip(t)
	for name, changes := range map[string][]schema.ChangeRequest{
		"cancel": {{Cancel: true}}, "shorten": {{ByMin: -30}}, "shorten to nothing": {{ByMin: -90}}, "shorten and cancel": {{ByMin: -10}, {Cancel: true}},
	} {
		for _, after := range []protocol.Millis{0, 30 * protocol.OneMinute} {
			for _, ahead := range []protocol.Millis{0, 45 * protocol.OneMinute, 12 * protocol.Hour} {
				c, right := loaded(t), loaded(t)
				for _, each := range []*cluster{c, right} {
					each.call(smallCall("first"))
					each.now = each.now.Add(after)
				}
				for _, change := range changes {
					right.must(control.ReviseCommand("ann", 1, change))
					if err := c.reviseUnwitnessed(ahead, change); err != nil {
						t.Fatalf("%s, %v ahead: %v", name, ahead.Duration(), err)
					}
				}
				c.settle()
				got, want, held := c.event(1), right.event(1), c.shardOf("f0-t0").state.Event(1).End
				if got.End != want.End || got.Cancelled != want.Cancelled || held.Start().Time() != want.End || ahead == 0 && got.Revision != want.Revision {
					t.Errorf("%s after %v, %v ahead: got %+v, and the end should be %v", name, after.Duration(), ahead.Duration(), got, want.End)
				}
			}
		}
	}
}

func TestOnlyAWitnessedTimeDatesAChangeAgain(t *testing.T) {
	c := loaded(t)
	c.call(smallCall("first"))
	c.coordinator.SetWary(true)
	if err := c.reviseUnwitnessed(45*protocol.OneMinute, schema.ChangeRequest{Cancel: true}); err != nil {
		t.Fatal(err)
	}
	if c.settle(); c.event(1).Revision != 2 {
		t.Errorf("got %+v", c.event(1))
	}
}

func TestAnExtensionOfACutThatMayBeOverCanBeTriedAgain(t *testing.T) {
	c := loaded(t)
	c.call(smallCall("first"))
	if err := c.reviseUnwitnessed(12*protocol.Hour, schema.ChangeRequest{ByMin: 10}); schema.CodeOf(err) != schema.Unavailable {
		t.Errorf("got %v", err)
	}
}

func TestACutThatEndedDuringAnOutageIsNotLeftCancelled(t *testing.T) {
	c := loaded(t)
	called := c.call(smallCall("first"))
	c.now = protocol.InstantOf(called.End).Add(10 * protocol.OneMinute)
	if err := c.reviseUnwitnessed(0, schema.ChangeRequest{Cancel: true}); err != nil {
		t.Fatal(err)
	}
	if c.settle(); c.event(1).Cancelled || c.event(1).End != called.End {
		t.Errorf("got %+v", c.event(1))
	}
	// Those that spoke for the time had no clock, and it proves to have been ahead after all.
	c.now = c.now.Add(-30 * protocol.OneMinute)
	if c.must(&control.Command{Change: &control.Redate{Event: 1}}); !c.event(1).Cancelled || c.event(1).End != c.now.Minute().Start().Time() {
		t.Errorf("got %+v", c.event(1))
	}
}

// Servers doubt clocks that are earlier than this, and so date no cancel by them.
func TestTheLogKeepsUpWithTheTimeWhileAnEventIsInForce(t *testing.T) {
	c := loaded(t)
	c.call(smallCall("first"))
	for range 50 {
		if c.pass(1); c.now.Sub(c.state.Passed()) > 3*protocol.OneMinute {
			t.Fatalf("at %v the log says %v", c.now.Time(), c.state.Passed().Time())
		}
	}
}

func TestAChangeOnClocksThatAreBehindEndsTheCutAsOneOnTheRightTimeDoes(t *testing.T) {
	short.Skip(t)
	const behind, unheard = 20 * protocol.OneMinute, 7 * protocol.OneMinute
	for name, changes := range map[string][]schema.ChangeRequest{
		"cancel": {{Cancel: true}}, "shorten": {{ByMin: -30}}, "shorten to nothing": {{ByMin: -90}}, "shorten and cancel": {{ByMin: -10}, {Cancel: true}},
	} {
		for _, after := range []protocol.Millis{10 * protocol.OneMinute, 30 * protocol.OneMinute, 60 * protocol.OneMinute, 85 * protocol.OneMinute} {
			for _, restarts := range []bool{false, true} {
				c, right := loaded(t), loaded(t)
				for _, each := range []*cluster{c, right} {
					each.call(smallCall("first"))
					each.now = each.now.Add(after)
				}
				if restarts { // every timer is then lost, so the change counts from when homes could first hear of it
					right.now = right.now.Add(unheard)
				}
				c.coordinator.SetWary(true)
				for _, change := range changes {
					_, _ = right.apply(control.ReviseCommand("ann", 1, change)) // a cut that is over cannot be shortened
					if err := c.reviseUnwitnessed(-behind, change); err != nil && schema.CodeOf(err) != schema.Conflict {
						t.Fatal(err)
					}
				}
				c.now = c.now.Add(-behind)
				c.settle()
				// Devices return, and the servers go by their time without being sure of it.
				c.now, c.timer = c.now.Add(behind+unheard), c.timer+unheard
				c.coordinator.TrustClock(false, 0)
				c.step()
				if c.settle(); restarts {
					c.restarts++
				}
				c.failOver()
				c.step()
				c.settle()
				right.settle()
				got, want, held := c.event(1), right.event(1), c.shardOf("f0-t0").state.Event(1)
				if got.End != want.End || got.Cancelled != want.Cancelled || !slices.Equal(got.Promises, want.Promises) || held.End.Start().Time() != want.End || held.Undated {
					t.Errorf("%s after %v: got %+v, and want %+v", name, after.Duration(), got, want)
				}
			}
		}
	}
}

// If every timer has been lost, nothing shows that the clocks were right. Homes have followed the cut all along, and are paid for it.
func TestAChangeOnRightClocksKeepsItsDateOrElseGetsTheLatestThatItCanHave(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		c := loaded(t)
		c.call(smallCall("first"))
		c.now = c.now.Add(30 * protocol.OneMinute)
		c.coordinator.SetWary(true)
		if err := c.reviseUnwitnessed(0, schema.ChangeRequest{Cancel: true}); err != nil {
			t.Fatal(err)
		}
		c.settle()
		want := c.event(1)
		if !c.shardOf("f0-t0").state.Event(1).Undated {
			t.Error("the shard does not wait for the date")
		}
		if got := c.state.UndatedTimers(); len(got) != 1 || got[0].Run != c.restarts {
			t.Errorf("the timers for the servers to keep track of are %v", got)
		}
		if c.now, c.timer = c.now.Add(20*protocol.OneMinute), c.timer+20*protocol.OneMinute; restarts {
			c.restarts, c.timer = c.restarts+1, 0
			want.End, want.Revision = c.now.Time(), want.Revision+1
		}
		c.failOver()
		c.step()
		c.settle()
		if got := c.event(1); got.End != want.End || got.Revision != want.Revision || c.shardOf("f0-t0").state.Event(1).Undated {
			t.Errorf("got %+v, and want %+v", got, want)
		}
		bounded := func(e schema.Entry) bool { return strings.Contains(e.Action.Detail, "no timer shows when") }
		if rows := c.actionsOf(schema.VerbReassess); slices.ContainsFunc(rows, bounded) != restarts {
			t.Errorf("with restarts %v, the record says %+v", restarts, rows)
		}
	}
}

func TestASecondWrongTimeAndARestartEraseNoMinuteOfACancelledCut(t *testing.T) {
	const behind = 20 * protocol.OneMinute
	c := loaded(t)
	c.call(smallCall("first"))
	c.now = c.now.Add(70 * protocol.OneMinute)
	made := c.now
	c.coordinator.SetWary(true)
	if err := c.reviseUnwitnessed(-behind, schema.ChangeRequest{Cancel: true}); err != nil {
		t.Fatal(err)
	}
	c.now = made.Add(-behind / 2)
	c.step()
	c.settle()
	c.now, c.restarts, c.timer = made, c.restarts+1, 0
	c.failOver()
	c.step()
	if c.settle(); !c.event(1).End.Equal(made.Time()) {
		t.Errorf("it was cancelled at %v, and ends at %v", made.Time(), c.event(1).End)
	}
}
