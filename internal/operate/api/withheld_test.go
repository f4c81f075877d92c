package api_test

import (
	"strings"
	"testing"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestViewersGetNoListOfTheHomesThatACutWithAHoldoutHolds(t *testing.T) {
	r, events := newRig(t), []protocol.EventID{1}
	r.settlement = func(yield func(schema.Settlement) error) error {
		return yield(schema.Settlement{Event: 1, Home: "held-home", Transformer: "held-street"})
	}
	r.record = []schema.Entry{
		{Kind: schema.EntryPlan, At: evening.Start, Events: events, Transformer: "held-street", Home: "held-home", Device: "held-heater", Plan: new(protocol.Plan)},
		{Kind: schema.EntryAck, At: evening.Start, Events: events, Transformer: "held-street", Home: "held-home", Device: "held-heater"},
		{Kind: schema.EntryHeadroom, At: evening.Start, Events: events, Figures: &schema.BookingFigures{Devices: []schema.DeviceFigures{{Device: "held-heater"}}}},
	}
	for _, r.holdingOut = range [][]protocol.EventID{events, {2}} {
		for path, list := range map[string]bool{
			"events/1/settlement": true, "events/1/settlement?format=csv": true, "record?event=1": true, "record?kind=all&format=csv": true, "record/page?event=1": true,
			"record?home=held-home": false,
		} {
			for _, role := range []schema.Role{schema.RoleViewer, schema.RoleBilling, schema.RoleOperator} {
				secret := list && r.holdingOut[0] == 1 && role != schema.RoleOperator
				if _, got := r.send("GET /v1/"+path, role, ""); strings.Contains(got, "held-") == secret || strings.Contains(got, "message") {
					t.Errorf("while %v hold out, %s gets for %s:\n%s", r.holdingOut, role, path, got)
				}
			}
		}
	}
}
