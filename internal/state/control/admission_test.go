package control_test

import (
	"bytes"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/coordinator"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func (c *cluster) expectStage(id protocol.EventID, want shard.Stage) {
	c.Helper()
	for i, s := range c.shards {
		if e := s.state.Event(id); e == nil || e.Stage != want || (s.released > 0) != (want == shard.Admitted) {
			c.Errorf("shard %d has released %d plans, and has the event as %+v", i+1, s.released, e)
		}
	}
}

func TestAnAdmissionIsFinishedAfterACrashAtAnyStep(t *testing.T) {
	short.Skip(t)
	atEveryStep(t, func(c *cluster) { c.must(control.CallCommand("ann", smallCall("first"))) }, func(c *cluster) {
		if event := c.event(1); event.Decision != schema.Admitted || event.AdmittedKW != 3 {
			c.Errorf("got %+v, want all of 3 kW admitted", event)
		}
		c.expectStage(1, shard.Admitted)
	})
}

func TestFeedersWithRoomMakeUpForATightOneAfterACrashAtAnyStep(t *testing.T) {
	short.Skip(t)
	atEveryStep(t, func(c *cluster) {
		excluded := grid.Fleet{Homes: town(1, 1).Homes}
		for i := range excluded.Homes {
			excluded.Homes[i].Medical = true
		}
		c.do(&control.Import{Rows: excluded.Rows()})
		call := smallCall("first")
		call.MinKWPerHome = 0.09
		c.must(control.CallCommand("ann", call))
	}, func(c *cluster) {
		if event := c.event(1); event.Decision != schema.Admitted || event.AskedKW != 3 {
			c.Errorf("with one feeder of three excluded, got %+v", event)
		}
		var promised commitment.Watts
		for _, s := range c.shards {
			promised += s.state.Event(1).Promised(0).At(s.state.Event(1).Start)
		}
		if promised.KW() < c.event(1).AdmittedKW {
			c.Errorf("the shards have promised only %d W", promised)
		}
	})
}

func TestARefusalReachesNoHomeAfterACrashAtAnyStep(t *testing.T) {
	short.Skip(t)
	greedy := smallCall("greedy")
	greedy.AskKWPerHome, greedy.MinKWPerHome = 10, 9
	atEveryStep(t, func(c *cluster) { c.must(control.CallCommand("ann", greedy)) }, func(c *cluster) {
		if event := c.event(1); event.Decision != schema.Refused || event.AdmittedKW != 0 || !strings.Contains(event.Reason, "below the minimum") {
			c.Errorf("got %+v", event)
		}
		c.expectStage(1, shard.Refused)
		if next := c.call(smallCall("modest")); next.Decision != schema.Admitted {
			c.Errorf("the refused event's reservation was not freed: %+v", next)
		}
	})
}

func TestAChangeReachesEveryShardAfterACrashAtAnyStep(t *testing.T) {
	short.Skip(t)
	atEveryStep(t, func(c *cluster) {
		c.must(control.ReviseCommand("bob", c.call(smallCall("first")).ID, schema.ChangeRequest{RequestID: "longer", ByMin: 30}))
	}, func(c *cluster) {
		for i, s := range c.shards {
			if e := s.state.Event(1); e.End != evening.Minute()+110 || e.Revision != 2 {
				c.Errorf("shard %d has the order %+v", i+1, e.Order)
			}
		}
	})
}

func TestARetryMakesNoSecondEvent(t *testing.T) {
	c := loaded(t)
	first := c.call(smallCall("first"))
	c.failOver()
	c.now = c.now.Add(2 * protocol.Hour) // by now the call itself would be refused as too late
	retry := smallCall("first")
	retry.Start = retry.Start.In(time.FixedZone("east", 3600))
	if again := c.call(retry); again.ID != first.ID || len(c.state.Events(c.now)) != 1 || len(c.state.Actions(schema.RecordQuery{Event: 1}, nil)) != 1 {
		t.Errorf("got %+v after %+v", again, first)
	}
	retry.AskKWPerHome *= 2
	if _, err := c.apply(control.CallCommand("ann", retry)); schema.CodeOf(err) != schema.Conflict {
		t.Errorf("another call under the same id gave %v", err)
	}
}

func TestAShardThatMissesTheDeadlineCountsAsZero(t *testing.T) {
	c := loaded(t)
	down := c.shardOf("f1-t0")
	down.owner = nil
	c.must(control.CallCommand("ann", smallCall("first")))
	for c.event(1).Decision == schema.Pending {
		c.step()
	}
	if event := c.event(1); event.Decision != schema.ScaledDown || event.AdmittedKW > 2.5 || !strings.Contains(event.Reason, "1 shard made no offer") {
		t.Errorf("got %+v", event)
	}
	c.elect(down)
	c.settle()
	if e := down.state.Event(1); e == nil || e.Stage != shard.Admitted {
		t.Errorf("the shard that was down has %+v", e)
	}
}

func TestOverlappingCallsAreDecidedInOrder(t *testing.T) {
	c := loaded(t)
	all := smallCall("all")
	all.AskKWPerHome = 10
	alone := loaded(t).call(all).AdmittedKW
	c.must(control.CallCommand("ann", all))
	all.RequestID = "again"
	second := c.call(all)
	if first := c.event(1); first.AdmittedKW != alone || second.AdmittedKW > alone/4 {
		t.Errorf("%g kW can be had, and two calls were promised %g and %g", alone, first.AdmittedKW, second.AdmittedKW)
	}
}

func TestLateRepeatsFromADeposedCoordinatorUndoNothing(t *testing.T) {
	c := loaded(t)
	c.do(&control.SetFreeze{Freeze: schema.Freeze{Frozen: true}})
	if event := c.call(smallCall("frozen")); event.Decision != schema.Refused {
		t.Errorf("during a freeze: %+v", event)
	}
	c.do(&control.SetFreeze{})
	c.do(&control.Derate{Transformer: "f0-t0", PctOfBefore: 80})
	for _, repeats := range []iter.Seq2[int, coordinator.Request]{slices.All(c.sent), slices.Backward(c.sent)} {
		for _, request := range repeats {
			c.request(request, func(owner.Reply) {})
			c.settle()
		}
		if s := c.shardOf("f0-t0"); s.state.Frozen || s.state.Transformers[0].Limit != 60_000 || s.state.ReservedFor(0) != 0 {
			t.Errorf("frozen: %t; limit: %d W; reserved for %d", s.state.Frozen, s.state.Transformers[0].Limit, s.state.ReservedFor(0))
		}
	}
}

func TestAStartWithSecondsMovesToTheNextMinute(t *testing.T) {
	c, call := loaded(t), smallCall("seconds")
	want := call.Start.Add(time.Minute)
	call.Start = call.Start.Add(17 * time.Second)
	outcome, err := c.apply(control.CallCommand("ann", call))
	event, _ := c.state.Event(outcome.Event, 0)
	if err != nil || !event.Call.Start.Equal(want) || event.End.Sub(want) != time.Duration(call.DurationMin)*time.Minute {
		t.Errorf("it runs from %v until %v: %v", event.Call.Start, event.End, err)
	}
}

func TestAFaultyCallChangesNothing(t *testing.T) {
	for name, spoil := range map[string]func(*schema.Call){
		"has passed":         func(c *schema.Call) { c.Start = c.Start.Add(-time.Hour) },
		"over 7 days":        func(c *schema.Call) { c.Start = c.Start.AddDate(9000, 0, 0) },
		"from 1 to 720":      func(c *schema.Call) { c.DurationMin = 721 },
		"at least 0.001":     func(c *schema.Call) { c.AskKWPerHome = 0.0001 },
		"at most 100 kW":     func(c *schema.Call) { c.AskKWPerHome = 1e12 },
		"above the ask":      func(c *schema.Call) { c.MinKWPerHome = 1 },
		`is named "nowhere"`: func(c *schema.Call) { c.Scope = schema.Scope{"f0", "nowhere"} },
	} {
		c, call := loaded(t), smallCall("faulty")
		spoil(&call)
		before := wire.Append(nil, c.state)
		if _, err := c.apply(control.CallCommand("ann", call)); schema.CodeOf(err) != schema.Invalid || !strings.Contains(err.Error(), name) {
			t.Errorf("got %v, want an error with %q", err, name)
		}
		if !bytes.Equal(before, wire.Append(nil, c.state)) {
			t.Errorf("a call that %s changed the state", name)
		}
	}
}

func TestChangesMoveTheEndWithinTheRules(t *testing.T) {
	// The event runs from minute 20 to minute 80.
	for _, test := range []struct {
		name    string
		at, end protocol.Minute
		change  schema.ChangeRequest
		refusal schema.Code
	}{
		{name: "extend", at: 50, change: schema.ChangeRequest{ByMin: 30}, end: 110},
		{name: "extend past the longest", at: 50, change: schema.ChangeRequest{ByMin: 700}, end: 80, refusal: schema.Invalid},
		{name: "extend once over", at: 80, change: schema.ChangeRequest{ByMin: 30}, end: 80, refusal: schema.Conflict},
		{name: "shorten", at: 30, change: schema.ChangeRequest{ByMin: -20}, end: 60},
		{name: "shorten into the past", at: 70, change: schema.ChangeRequest{ByMin: -20}, end: 70},
		{name: "cancel before", at: 5, change: schema.ChangeRequest{Cancel: true}, end: 20},
		{name: "cancel during", at: 50, change: schema.ChangeRequest{Cancel: true}, end: 50},
		{name: "cancel in recovery", at: 90, change: schema.ChangeRequest{Cancel: true}, end: 80},
		{name: "shorten past the start", at: 5, change: schema.ChangeRequest{ByMin: -90}, end: 20},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := loaded(t)
			id := c.call(smallCall("first", "r0")).ID
			c.now, test.change.RequestID = (evening.Minute() + test.at).Start(), "change"
			for range 2 { // the second is a retry
				if _, err := c.apply(control.ReviseCommand("bob", id, test.change)); schema.CodeOf(err) != test.refusal {
					t.Fatalf("got %v, want the code %q", err, test.refusal)
				}
			}
			c.settle()
			want := evening.Minute() + test.end
			if got := c.event(id).End; !got.Equal(want.Start().Time()) || c.shardOf("f2-t0").state.Event(id).End != want {
				t.Errorf("it ends at %v, want %v", got, want.Start().Time())
			}
			if e := c.event(id); e.Cancelled != (test.change.Cancel && test.at < 80 || test.end == 20) || (len(e.Promises) == 0) != (test.end == 20) {
				t.Errorf("cancelled is %v, with the promises %+v", e.Cancelled, e.Promises)
			}
			if c.shardOf("f1-t0").state.Event(id) != nil {
				t.Error("a shard outside the scope has heard of the event")
			}
		})
	}
}

func TestASecondCancellationIsRecordedAndChangesNothing(t *testing.T) {
	c := loaded(t)
	id := c.call(smallCall("first")).ID
	for _, by := range []string{"ann", "bob"} {
		c.must(control.ReviseCommand(by, id, schema.ChangeRequest{RequestID: by, Cancel: true}))
	}
	actions := c.state.Actions(schema.RecordQuery{Event: id}, nil)
	if last := actions[len(actions)-1].Action; last.Operator != "bob" || last.Verb != schema.VerbCancel || c.event(id).Revision != 2 {
		t.Errorf("the last action is %+v, and the event %+v", last, c.event(id))
	}
}

func TestRetentionDropsOnlyWhatIsOldAndOver(t *testing.T) {
	c := loaded(t)
	c.call(smallCall("old"))
	c.do(&control.SetSettings{Settings: schema.Settings{TimeZone: "UTC", RetentionDays: 30}})
	sweepOn := func(day protocol.Millis) int {
		c.now = evening.Add(day * 24 * protocol.Hour)
		c.must(&control.Command{Change: &control.Sweep{}})
		return len(c.state.Events(c.now))
	}
	if sweepOn(20) != 1 || sweepOn(4000) != 1 || sweepOn(21) != 1 {
		t.Fatal("the event was dropped early, or by one wild clock reading")
	}
	if sweepOn(40); sweepOn(41) != 0 || len(c.state.Actions(schema.RecordQuery{}, nil)) != 0 || c.state.OldestEvent() != 2 {
		t.Error("the event or its actions outlived their retention")
	}
}

// A restore frees reserved plans, so the offers that rested on them must not be admitted.
func TestACallThatWasUndecidedAtABackupIsRefusedAfterTheRestore(t *testing.T) {
	c := loaded(t)
	id := c.must(control.CallCommand("ann", smallCall("undecided", "f0"))).Event
	for c.shardOf("f0-t0").state.Event(id) == nil {
		c.step()
	}
	c.state.Restore(1, c.now)
	c.overrule(false)
	c.settle()
	if event := c.event(id); event.Decision != schema.Refused || c.shardOf("f0-t0").state.Event(id).Stage != shard.Refused {
		t.Fatalf("it was %s, with %g kW promised and %d plans", event.Decision, event.AdmittedKW, c.shardOf("f0-t0").released)
	}
	if next := c.call(smallCall("next", "f0")); next.Decision != schema.Admitted {
		t.Errorf("the next call was %s: %s", next.Decision, next.Reason)
	}
}

func TestTheLastAdminStays(t *testing.T) {
	c := newCluster(t, 1)
	c.do(&control.Found{TokenHash: []byte("first")})
	c.do(&control.Found{TokenHash: []byte("second")})
	if _, err := c.state.Authenticate([]byte("second"), 0); err == nil {
		t.Error("a cluster was founded twice")
	}
	demote := &control.PutOperator{Operator: schema.Operator{Name: control.FirstAdmin, Role: schema.RoleViewer}}
	for _, change := range []control.Change{demote, &control.RemoveOperator{Name: control.FirstAdmin}} {
		if _, err := c.apply(&control.Command{Change: change}); schema.CodeOf(err) != schema.Conflict {
			t.Errorf("%T gave %v", change, err)
		}
	}
	c.do(&control.PutOperator{Operator: schema.Operator{Name: "ann", Role: schema.RoleAdmin}, TokenHash: []byte("hers")})
	c.do(&control.RemoveOperator{Name: control.FirstAdmin})
	if _, err := c.state.Authenticate([]byte("first"), 0); err == nil {
		t.Error("a removed operator's token still works")
	}
}
