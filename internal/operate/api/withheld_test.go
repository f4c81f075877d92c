package api_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/state/control"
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
		for _, path := range []string{
			"events/1/settlement", "events/1/settlement?format=csv", "record?event=1", "record?kind=all&format=csv", "record/page?event=1", "record?home=held-home",
		} {
			for _, role := range []schema.Role{schema.RoleViewer, schema.RoleBilling, schema.RoleOperator} {
				secret := r.holdingOut[0] == 1 && role != schema.RoleOperator
				if _, got := r.send("GET /v1/"+path, role, ""); strings.Contains(got, "held-") == secret || strings.Contains(got, "message") {
					t.Errorf("while %v hold out, %s gets for %s:\n%s", r.holdingOut, role, path, got)
				}
			}
		}
	}
}

// HomeUses has one home, whose only event is the first.
func (b *backend) HomeUses(_ context.Context, _ string, without []protocol.EventID, yield func(schema.HomeUse) error) (none schema.Programme, _ error) {
	use := schema.HomeUse{Home: "held-home", Events: 1}
	if slices.Contains(without, 1) {
		use.Events = 0
	}
	return none, yield(use)
}

func (b *backend) SeasonUse(ctx context.Context, name string, without []protocol.EventID, _ int) (sum schema.SeasonUse, err error) {
	_, err = b.HomeUses(ctx, name, without, func(use schema.HomeUse) error {
		sum.List = append(sum.List, use)
		return nil
	})
	return sum, err
}

func TestViewersListsOfASeasonDoNotCountACutWithAHoldout(t *testing.T) {
	r := newRig(t)
	for _, r.holdingOut = range [][]protocol.EventID{{1}, {2}} {
		for _, path := range []string{"use", "homes"} {
			for _, role := range []schema.Role{schema.RoleViewer, schema.RoleBilling, schema.RoleOperator} {
				secret := r.holdingOut[0] == 1 && role != schema.RoleOperator
				if _, got := r.send("GET /v1/programmes/winter/"+path, role, ""); strings.Contains(got, `"events":1`) == secret || !strings.Contains(got, "held-home") {
					t.Errorf("while %v hold out, %s gets for %s:\n%s", r.holdingOut, role, path, got)
				}
			}
		}
	}
}

func heldHeater() []schema.DeviceState {
	return []schema.DeviceState{{ID: "heater", Kind: "heat_pump", Mode: protocol.ModePlan, PowerKW: 7777, Held: 7777, Plans: []protocol.Plan{{Version: 7777}}}}
}

func (b *backend) Home(context.Context, string) (schema.Home, error) {
	return schema.Home{ID: "home", Transformer: "street", Feeder: "oak", Devices: heldHeater(), Season: &schema.HomeSeason{Hours: 7777}}, nil
}

func (b *backend) Quality(context.Context, schema.QualityQuery) (schema.Quality, error) {
	return schema.Quality{}, nil
}

func (b *backend) Ledger(context.Context, string, schema.Span) (schema.Ledger, error) {
	return schema.Ledger{Devices: heldHeater()}, nil
}

func (b *backend) ScopedEvents(context.Context) ([]control.ScopedEvent, error) { return nil, nil }
func (b *backend) Events(context.Context) ([]schema.Event, error)              { return nil, nil }

func TestAViewerCannotLookUpWhetherOneHomeIsHeld(t *testing.T) {
	r := newRig(t)
	for _, r.holdingOut = range [][]protocol.EventID{{1}, nil} {
		for _, path := range []string{"homes/home", "homes/home/story", "homes/home/story?event=1", "transformers/street/ledger"} {
			for _, role := range []schema.Role{schema.RoleViewer, schema.RoleBilling, schema.RoleAgent, schema.RoleOperator} {
				if role == schema.RoleAgent && strings.HasSuffix(path, "ledger") {
					continue
				}
				secret := r.holdingOut != nil && role != schema.RoleOperator && role != schema.RoleAgent
				if _, got := r.send("GET /v1/"+path, role, ""); strings.Contains(got, "7777") == secret || !strings.Contains(got, "heater") {
					t.Errorf("while %v hold out, %s gets for %s:\n%s", r.holdingOut, role, path, got)
				}
			}
		}
	}
}

func TestAViewerCannotTellWhetherOneHomeServesFromItsActionsOrCounts(t *testing.T) {
	r := newRig(t)
	r.record = []schema.Entry{{Kind: schema.EntryAction, At: evening.Start, Events: []protocol.EventID{1}, Action: &schema.Action{Operator: "the-caller", Verb: schema.VerbCall}}}
	for _, r.holdingOut = range [][]protocol.EventID{{1}, nil} {
		for _, role := range []schema.Role{schema.RoleViewer, schema.RoleBilling, schema.RoleOperator} {
			secret := r.holdingOut != nil && role != schema.RoleOperator
			for path, want := range map[string]struct {
				text  string
				shown bool
			}{
				"record?home=home&kind=all": {"the-caller", !secret},
				"record?event=1&kind=all":   {"the-caller", true},
				"outstanding?home=home":     {"reachable", !secret},
				"outstanding?event=1":       {"reachable", true},
			} {
				if _, got := r.send("GET /v1/"+path, role, ""); strings.Contains(got, want.text) != want.shown {
					t.Errorf("while %v hold out, %s gets for %s:\n%s", r.holdingOut, role, path, got)
				}
			}
		}
	}
}

func (b *backend) Outstanding(context.Context, schema.OutstandingQuery) (schema.Outstanding, error) {
	return schema.Outstanding{Reachable: 1}, nil
}
