package control_test

import (
	"slices"
	"testing"
	"time"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/protocol"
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

func TestHomesThatAreEnrolledLaterAddNothingToAnAskThatIsWhole(t *testing.T) {
	for name, larger := range map[string]grid.Fleet{"a feeder": town(4, 1), "transformers": town(3, 4)} {
		t.Run(name, func(t *testing.T) {
			c, before := loaded(t), loaded(t)
			call := smallCall("first")
			call.AskKWPerHome, call.AskKW = 0, 9
			before.do(&control.Import{Rows: larger.Rows()})
			before.call(call)
			c.call(call)
			c.do(&control.Import{Rows: larger.Rows()})
			// First plans are generous, and are trimmed once each transformer has had its rest. The cut has begun by then.
			for _, look := range []struct {
				after int
				of    protocol.Minute
			}{{19, 5}, {3, 60}} {
				c.pass(look.after)
				before.pass(look.after)
				if got, usual := c.withheld(60), before.withheld(60); look.after == 19 && name == "transformers" {
					knownbug.Expect(t, "late_homes_first_plans_trimmed_late", got > usual*5/4, "plans withhold %d minutes of heat in all, for %d", got, usual)
				} else if look.after == 19 && got > usual*5/4 {
					t.Errorf("plans withhold %d minutes of heat in all, or %d if the homes come before the call", got, usual)
				}
				if got, usual := c.withheld(look.of), before.withheld(look.of); c.committed() != call.AskKW || got > usual*5/4 {
					t.Errorf("sections promise %g kW and withhold %d minutes of heat in the first %d, or %d if the homes come before the call", c.committed(), got, look.of, usual)
				}
			}
			c.do(&control.Revise{Event: 1, ByMin: 20})
			if c.pass(1); c.committed() != call.AskKW {
				t.Errorf("sections promise %g kW for an extension", c.committed())
			}
		})
	}
}

func TestANewFeederPromisesNoMoreThanTheAskLacks(t *testing.T) {
	c := loaded(t)
	call := smallCall("first")
	call.AskKWPerHome = 10
	most := c.call(call).AdmittedKW
	c = loaded(t)
	call.AskKWPerHome, call.AskKW = 0, 1.15*most
	called := c.call(call)
	c.do(&control.Import{Rows: town(4, 1).Rows()})
	if c.pass(3); c.committed() <= called.AdmittedKW || c.committed() > called.AskedKW+0.01 {
		t.Errorf("%g of %g kW were admitted, and sections have promised %g", called.AdmittedKW, called.AskedKW, c.committed())
	}
}

// withheld counts those of the first minutes of event 1's cut in which devices' plans give them no heat.
func (c *cluster) withheld(first protocol.Minute) (minutes int) {
	for _, s := range c.shards {
		e := s.state.Event(1)
		for _, t := range s.state.Transformers {
			for _, a := range t.Ledger.Accounts {
				for m := e.Start; m < e.Start+first && a.Newest() != nil; m++ {
					if a.Newest().Caps.At(m) == 0 {
						minutes++
					}
				}
			}
		}
	}
	return minutes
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
