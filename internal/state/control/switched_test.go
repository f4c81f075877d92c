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
