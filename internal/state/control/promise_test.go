package control_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// callAt asks so much of each of f0's homes.
func (c *cluster) callAt(ahead protocol.Minute, minutes int, kW float64) schema.Event {
	call := smallCall(fmt.Sprint("call ", len(c.state.Events(c.now))), "f0")
	call.Start, call.DurationMin, call.AskKWPerHome = (c.now.Minute() + ahead).Start().Time(), minutes, kW
	return c.call(call)
}

// revise commits a change, and leaves it to the caller to let the shards follow.
func (c *cluster) revise(id protocol.EventID, change schema.ChangeRequest) {
	change.RequestID = fmt.Sprint("change ", id, " ", c.event(id).Revision)
	c.must(control.ReviseCommand("ann", id, change))
}

func (c *cluster) admittedAt(id protocol.EventID, m protocol.Minute) float64 {
	for _, p := range c.event(id).Promises {
		if at := m.Start().Time(); !at.Before(p.From) && at.Before(p.Until) {
			return p.AdmittedKW
		}
	}
	return 0
}

func TestNothingIsPromisedForMinutesThatNoPlanCanReach(t *testing.T) {
	c, now := loaded(t), evening.Minute()
	if short := c.callAt(1, 2, 0.1); short.Decision != schema.Refused || !strings.Contains(short.Reason, "before new plans") {
		t.Errorf("a call that ends in three minutes is %s: %s", short.Decision, short.Reason)
	}
	called := c.callAt(1, 4, 0.1)
	if c.admittedAt(2, now+2) != 0 || c.admittedAt(2, now+3) != 1 || called.ExpectedKW != 1 || !strings.Contains(called.Reason, "first 2 minutes") {
		t.Errorf("a call for the next minute: %+v", called)
	}
	c.pass(4)
	c.revise(2, schema.ChangeRequest{ByMin: 20})
	if c.settle(); c.admittedAt(2, now+6) != 0 || c.admittedAt(2, now+7) == 0 {
		t.Errorf("extended in its last minute: %+v", c.event(2).Promises)
	}
}

func TestEachOfTwoExtensionsIsToldOfItsOwnMinutes(t *testing.T) {
	for gap := range 12 {
		c := loaded(t)
		c.callAt(20, 20, 3)
		taken := c.callAt(40, 20, 3).AdmittedKW
		c.revise(1, schema.ChangeRequest{ByMin: 20})
		for range gap {
			c.step()
		}
		c.revise(1, schema.ChangeRequest{ByMin: 20})
		if c.settle(); taken == 0 || c.admittedAt(1, evening.Minute()+45) > taken/10 {
			t.Errorf("%d steps apart: event 2 has all %.1f kW, and event 1 is told %+v", gap, taken, c.event(1).Promises)
		}
	}
}

func TestAnExtensionWaitsForACallThatIsBeingDecided(t *testing.T) {
	for gap := range 10 {
		c := loaded(t)
		c.callAt(20, 20, 0.2)
		other := smallCall("tomorrow", "f0")
		other.Start = (evening.Minute() + 20*60).Start().Time()
		c.must(control.CallCommand("bob", other))
		for range gap {
			c.step()
		}
		c.revise(1, schema.ChangeRequest{ByMin: 10})
		if c.settle(); c.admittedAt(1, evening.Minute()+45) != 2 {
			t.Errorf("%d steps into the other call: %+v", gap, c.event(1).Promises)
		}
	}
}

func TestAShortfallOutlastsChangesToTheCut(t *testing.T) {
	for _, byMin := range []int{-75, -45, 10} {
		c := loaded(t)
		c.pass(30)
		c.callAt(30, 90, 0.6)
		for h := range 8 {
			c.do(&control.SetMedical{Home: fmt.Sprint("f0-t0-h", h), Medical: true})
		}
		c.pass(33)
		c.revise(1, schema.ChangeRequest{ByMin: byMin})
		c.settle()
		for minute := range 6 {
			if short := c.event(1).Shortfall; short == nil || !slices.Contains(short.Causes, schema.CauseWithdrawn) || !short.At.Before(c.event(1).End) {
				t.Fatalf("%d minutes after a change by %d: %+v", minute, byMin, short)
			}
			c.pass(1)
		}
	}
}

func TestAShortEventSaysThatItFallsFarShort(t *testing.T) {
	c := loaded(t)
	c.pass(10)
	c.callAt(5, 15, 0.6)
	for h := range 9 {
		c.do(&control.SetMedical{Home: fmt.Sprint("f0-t0-h", h), Medical: true})
	}
	if c.pass(5); c.event(1).Shortfall == nil {
		t.Error("an event of 15 minutes has lost nine homes of ten, and shows no shortfall")
	}
}

func TestAnOptOutOfTheRecoveryIsNamedAsTheCause(t *testing.T) {
	c := loaded(t)
	c.pass(10)
	end := protocol.InstantOf(c.callAt(40, 60, 0.6).End).Minute()
	for h := range 8 {
		c.do(&control.OptOut{Home: fmt.Sprint("f0-t0-h", h), From: end, Until: end + protocol.Horizon})
	}
	if c.pass(6); c.event(1).Shortfall == nil || !slices.Contains(c.event(1).Shortfall.Causes, schema.CauseWithdrawn) {
		t.Errorf("%+v", c.event(1).Shortfall)
	}
}

func TestACutThatIsCancelledInItsFirstMinuteHasBegun(t *testing.T) {
	for _, change := range []schema.ChangeRequest{{Cancel: true}, {ByMin: -60}} {
		c := loaded(t)
		start := c.callAt(5, 60, 0.5).Call.Start
		c.pass(5)
		c.now = c.now.Add(25 * protocol.Second)
		c.revise(1, change)
		c.settle()
		if c.pass(2); !c.event(1).Cancelled || c.event(1).End.Sub(start).Minutes() != 1 || c.event(1).Phase != schema.Recovering {
			t.Errorf("%+v", c.event(1))
		}
	}
}

func TestAFeederThatWasMadeUpForIsSparedMostOfTheAsk(t *testing.T) {
	c := loaded(t)
	for h := range 10 {
		c.do(&control.SetMedical{Home: fmt.Sprint("f1-t0-h", h), Medical: true})
	}
	called := c.call(smallCall("both", "f0", "f1"))
	if order := c.shardOf("f1-t0").state.Event(1).Order; called.Decision != schema.Admitted || order.AskPerHome != 200 || order.Asked() != 100 || order.SparedPct != 75 {
		t.Errorf("%s, with the order %+v", called.Decision, order)
	}
}

func TestAnExtensionIsPendingUntilEveryShardHasPlannedIt(t *testing.T) {
	c := loaded(t)
	called, partial := c.call(smallCall("first")), 0
	c.submit(&control.Revise{Event: 1, ByMin: 20})
	for range 50 {
		e := c.event(1)
		short := admittedAtEnd(e) < called.AdmittedKW
		if short != e.Promises[len(e.Promises)-1].Pending || short != e.Changes[0].Pending {
			t.Fatalf("of %g kW it lists %+v and %+v", called.AdmittedKW, e.Promises, e.Changes)
		}
		if c.step(); short {
			partial++
		}
	}
	if c.settle(); partial == 0 || c.event(1).Changes[0].Pending {
		t.Errorf("it was partial for %d steps, and ends as %+v", partial, c.event(1).Changes)
	}
}

func TestARepeatedChangeIsAnsweredWithoutALaterShortfall(t *testing.T) {
	c := loaded(t)
	c.pass(10)
	c.callAt(5, 90, 0.6)
	shorten := control.ReviseCommand("ann", 1, schema.ChangeRequest{RequestID: "shorter", ByMin: -10})
	shorten.Chosen = true
	outcome := c.must(shorten)
	c.settle()
	for h := range 9 {
		c.do(&control.SetMedical{Home: fmt.Sprint("f0-t0-h", h), Medical: true})
	}
	c.pass(15)
	if again, err := c.state.ChangeResult(outcome, c.now); err != nil || again.Event.Shortfall != nil || c.event(1).Shortfall == nil {
		t.Errorf("the event has the shortfall %+v, and the answer %+v: %v", c.event(1).Shortfall, again.Event.Shortfall, err)
	}
}
