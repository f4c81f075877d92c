package control_test

import (
	"testing"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

func TestAnEventThatIsCalledAgainKeepsTransformersThatChangedFeeder(t *testing.T) {
	for _, way := range []string{"amended", "confirmed"} {
		for _, switched := range []int{1, 2} { // with both, its feeder's name is gone
			c, fleet, call := loaded(t), town(3, 2), smallCall("first")
			c.do(&control.Import{Rows: fleet.Rows()})
			call.Scope, call.Start = schema.Scope{"f0"}, call.Start.AddDate(0, 0, 1)
			old := c.call(call)
			for i := range switched {
				fleet.Transformers[i].Feeder = "f2"
			}
			c.do(&control.Import{Rows: fleet.Rows()})
			again := control.AmendCommand("bob", old.ID, schema.ChangeRequest{Amend: &schema.Amendment{DurationMin: 45}})
			if way == "confirmed" {
				c.restoreAt(c.now)
				c.startAt(c.now)
				again = &control.Command{By: "bob", Change: &control.Confirm{Event: old.ID}}
			}
			if outcome, err := c.apply(again); err != nil {
				t.Errorf("%s after %d were switched: %v", way, switched, err)
			} else if homes := c.event(outcome.Event).Homes; homes != 20 {
				t.Errorf("%s after %d were switched, it has %d of its 20 homes", way, switched, homes)
			}
		}
	}
}

func TestAnAmendmentHasNeitherMoreNorFewerTransformersAfterSwitching(t *testing.T) {
	for _, story := range []string{"a visitor", "a renamed region"} {
		c, fleet, call := loaded(t), town(3, 2), smallCall("first")
		switchTo := func(transformer int, feeder, region string) {
			fleet.Transformers[transformer].Feeder, fleet.Transformers[transformer].Region = feeder, region
			c.do(&control.Import{Rows: fleet.Rows()})
		}
		c.do(&control.Import{Rows: fleet.Rows()})
		call.Scope, call.Start = schema.Scope{"r1"}, call.Start.AddDate(0, 0, 1)
		old := c.call(call)
		if story == "a visitor" {
			switchTo(0, "f1", "r1")
			switchTo(0, "f0", "r0")
		} else {
			switchTo(2, "f0", "r0")
			switchTo(3, "f1", "renamed")
		}
		if id, err := c.amend(old.ID, schema.Amendment{DurationMin: 45}); err != nil {
			t.Errorf("after %s: %v", story, err)
		} else if homes := c.event(id).Homes; homes != 20 {
			t.Errorf("after %s, it has %d homes instead of 20", story, homes)
		}
	}
}

func TestAnAmendmentKeepsAFeederThatChangedRegion(t *testing.T) {
	for _, scope := range []schema.Scope{{"r0"}, {"r1"}, nil} {
		c, fleet, call := loaded(t), town(3, 2), smallCall("first")
		c.do(&control.Import{Rows: fleet.Rows()})
		call.Scope, call.Start = scope, call.Start.AddDate(0, 0, 1)
		old := c.call(call)
		for i := range fleet.Transformers[:4] { // of f0, and of f1, which was all of r1
			fleet.Transformers[i].Region = "elsewhere"
		}
		c.do(&control.Import{Rows: fleet.Rows()})
		if id, err := c.amend(old.ID, schema.Amendment{DurationMin: 45}); err != nil {
			t.Errorf("in %v: %v", scope, err)
		} else if e := c.event(id); e.Homes != old.Homes || scope == nil && len(e.Call.Scope) > 0 {
			t.Errorf("in %v it had %d homes, and has %d in %v", scope, old.Homes, e.Homes, e.Call.Scope)
		}
	}
}
