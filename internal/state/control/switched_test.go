package control_test

import (
	"cmp"
	"slices"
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

func TestAnEventThatIsCalledAgainLeavesOutAFeederThatJoinedItsRegion(t *testing.T) {
	for story, change := range map[string]struct {
		feeders, regions [6]string // of the town's transformers, if they change
		want             schema.Scope
	}{
		"another has joined":              {regions: [6]string{2: "r0", 3: "r0"}, want: schema.Scope{"f0", "f2"}},
		"one has joined and one left":     {regions: [6]string{"r1", "r1", "r0", "r0"}, want: schema.Scope{"f0", "f2"}},
		"it has taken one of the event's": {feeders: [6]string{"f1"}, regions: [6]string{2: "r0", 3: "r0"}, want: schema.Scope{"f0", "f2", "f0-t0"}},
		"a feeder has only been renamed":  {feeders: [6]string{"new", "new"}, want: schema.Scope{"r0"}},
		"nothing has changed":             {want: schema.Scope{"r0"}},
	} {
		for _, way := range []string{"amended", "confirmed"} {
			c, fleet, call := loaded(t), town(3, 2), smallCall("first", "r0")
			c.do(&control.Import{Rows: fleet.Rows()})
			call.Start = call.Start.AddDate(0, 0, 1)
			old := c.call(call)
			for i := range fleet.Transformers {
				tr := &fleet.Transformers[i]
				tr.Feeder, tr.Region = cmp.Or(change.feeders[i], tr.Feeder), cmp.Or(change.regions[i], tr.Region)
			}
			c.do(&control.Import{Rows: fleet.Rows()})
			again := control.AmendCommand("bob", old.ID, schema.ChangeRequest{Amend: &schema.Amendment{DurationMin: 45}})
			if way == "confirmed" {
				c.restoreAt(c.now)
				c.startAt(c.now)
				again = &control.Command{By: "bob", Change: &control.Confirm{Event: old.ID}}
			}
			if outcome, err := c.apply(again); err != nil {
				t.Errorf("%s when %s: %v", way, story, err)
			} else if e := c.event(outcome.Event); e.Homes != old.Homes || !slices.Equal(e.Call.Scope, change.want) {
				t.Errorf("%s when %s, it has %d homes in %v, and should have %d in %v", way, story, e.Homes, e.Call.Scope, old.Homes, change.want)
			}
		}
	}
}
