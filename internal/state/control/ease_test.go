package control_test

import (
	"testing"
	"time"

	"northmere.example/rebound/internal/model/season"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// besideARecovery has event 2 follow a cut on f0, which takes those homes to their programme's limit.
func besideARecovery(t *testing.T) *cluster {
	c := loaded(t)
	c.do(&control.Import{Rows: town(6, 2).Rows()})
	c.do(&control.Programme{Name: "winter", Limits: season.Limits{Days: []protocol.Minute{evening.Minute(), evening.Minute() + 9*protocol.Horizon}, Events: 1}})
	c.pass(5)
	first, second := smallCall("first", "f0"), smallCall("second")
	first.Start, first.DurationMin, first.AskKWPerHome = (evening.Minute() + 200).Start().Time(), 120, 2
	second.Start = first.Start.Add(130 * time.Minute)
	c.call(first)
	if called := c.call(second); called.AdmittedKW == 0 || c.owed() < 2*called.AdmittedKW {
		t.Fatalf("sections owe %g kW for %g, so there is little to make up for", c.owed(), called.AdmittedKW)
	}
	c.pass(5)
	return c
}

// owed returns the kW that sections must give in the last minute of event 2.
func (c *cluster) owed() (kW float64) {
	for _, s := range c.shards {
		e := s.state.Event(2)
		for _, made := range e.Commitments {
			kW += e.Owed(made.Section).At(e.End - 1).KW()
		}
	}
	return kW
}

func TestAnEventMakesUpForARecoveryOnlyWhileThatIsExpected(t *testing.T) {
	short.Skip(t)
	for name, change := range map[string]*control.Revise{"cancelled": {Event: 1, Cancel: true}, "shortened": {Event: 1, ByMin: -115}} {
		t.Run(name, func(t *testing.T) {
			c := besideARecovery(t)
			admitted, before := c.event(2).AdmittedKW, c.owed()
			if before < 2*admitted {
				t.Fatalf("with nothing changed, sections owe only %g kW for %g", before, admitted)
			}
			c.do(change)
			c.pass(15)
			e, owed := c.event(2), c.owed()
			if t.Log(admitted, before, owed); owed < admitted || owed > 1.25*admitted || admittedAtEnd(e) != admitted || e.Shortfall != nil {
				t.Errorf("sections owe %g kW for %g, and it lists %+v with shortfall %+v", owed, admitted, e.Promises, e.Shortfall)
			}
			c.do(&control.Revise{Event: 2, ByMin: 20})
			if c.pass(15); c.owed() < admitted || c.owed() > 1.25*admitted || c.event(2).Shortfall != nil {
				t.Errorf("once it is extended, sections owe %g kW for %g: %+v", c.owed(), admitted, c.event(2).Shortfall)
			}
		})
	}
}

func TestAnEventMakesUpAgainForARecoveryThatIsBack(t *testing.T) {
	c := besideARecovery(t)
	before, again := c.owed(), c.event(1).Call
	c.do(&control.Revise{Event: 1, Cancel: true})
	c.pass(10)
	again.RequestID = "again"
	called := c.call(again)
	c.pass(10)
	t.Log(called.AdmittedKW, c.event(1).AdmittedKW, before, c.owed())
	if c.event(2).Shortfall != nil || called.AdmittedKW == 0 || c.owed() < 0.8*before {
		t.Errorf("the new cut has %g kW, and sections owe %g of the %g kW that they did: %+v", called.AdmittedKW, c.owed(), before, c.event(2).Shortfall)
	}
}
