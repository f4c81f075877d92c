package control_test

import (
	"slices"
	"testing"
	"time"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

func admittedAtEnd(e schema.Event) float64 { return e.AdmittedAt(e.End.Add(-time.Minute)) }

func TestAnExtensionThatAFreezeOvertookListsWhatItThenGets(t *testing.T) {
	c := loaded(t)
	called := c.call(smallCall("first"))
	c.submit(&control.Revise{Event: 1, ByMin: 20})
	c.do(&control.SetFreeze{Freeze: schema.Freeze{Frozen: true}})
	if c.pass(2); admittedAtEnd(c.event(1)) != 0 {
		t.Fatalf("in the freeze it lists %+v", c.event(1).Promises)
	}
	c.do(&control.SetFreeze{})
	if c.pass(3); admittedAtEnd(c.event(1)) != called.AdmittedKW {
		t.Errorf("the call had %g kW, and after the freeze it lists %+v", called.AdmittedKW, c.event(1).Promises)
	}
	c.do(&control.Revise{Event: 1, ByMin: -20})
	c.do(&control.Revise{Event: 1, ByMin: 20})
	if c.pass(3); admittedAtEnd(c.event(1)) != called.AdmittedKW {
		t.Errorf("once shortened and extended again, it lists %+v", c.event(1).Promises)
	}
}

func TestAnEventListsWhatAShardThatMissedItsDecisionPromises(t *testing.T) {
	c := loaded(t)
	down := c.shardOf("f1-t0")
	down.owner = nil
	c.must(control.CallCommand("ann", smallCall("first")))
	for c.event(1).Decision == schema.Pending {
		c.step()
	}
	called := c.event(1)
	c.elect(down)
	c.settle()
	c.pass(3)
	if e := c.event(1); e.AdmittedKW != called.AdmittedKW || admittedAtEnd(e) != e.AskedKW || e.ExpectedKW != e.AskedKW {
		t.Errorf("%g of %g kW were admitted, %g are expected, and it lists %+v", e.AdmittedKW, e.AskedKW, e.ExpectedKW, e.Promises)
	}
}

func TestAnEventListsWhatAFeederThatIsEnrolledLaterPromises(t *testing.T) {
	c := loaded(t)
	call := smallCall("first")
	call.AskKWPerHome = 10
	called := c.call(call)
	c.do(&control.Import{Rows: town(4, 1).Rows()})
	c.pass(3)
	if e := c.event(1); admittedAtEnd(e) != c.committed() || c.committed() <= called.AdmittedKW {
		t.Errorf("%g kW were admitted, sections have promised %g, and it lists %+v", called.AdmittedKW, c.committed(), e.Promises)
	}
}

func TestAnOrdinaryEventKeepsThePromisesThatItWasAnsweredWith(t *testing.T) {
	c := loaded(t)
	call := smallCall("first")
	call.Start, call.AskKWPerHome = (evening.Minute() + 1).Start().Time(), 10
	c.call(call)
	c.pass(5)
	c.do(&control.Revise{Event: 1, ByMin: 20})
	answered := c.event(1).Promises
	if c.pass(5); !slices.Equal(c.event(1).Promises, answered) {
		t.Errorf("it was answered with %+v, and lists %+v", answered, c.event(1).Promises)
	}
}

// This shows a fault that is open, and fails once it is fixed. See journal/bugs/new_feeder_adds_to_whole_ask.md.
func TestANewFeederStillPromisesBeyondAnAskThatIsWhole(t *testing.T) {
	c := loaded(t)
	c.call(smallCall("first"))
	c.do(&control.Import{Rows: town(4, 1).Rows()})
	if c.pass(3); c.committed() <= admittedAtEnd(c.event(1)) {
		t.Errorf("sections have promised %g kW, and it lists %+v, so the fault is fixed", c.committed(), c.event(1).Promises)
	}
}

// committed returns the kW that sections have promised for the last minute of event 1.
func (c *cluster) committed() float64 {
	var promised commitment.Watts
	for _, s := range c.shards {
		for _, made := range s.state.Event(1).Commitments {
			promised += made.Promised.At(s.state.Event(1).End - 1)
		}
	}
	return promised.KW()
}
