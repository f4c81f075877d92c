package server_test

import (
	"errors"
	"slices"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

func TestARemovedAdminCannotForceTheGateThroughAServerThatMissedIt(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := simulated(t, 3)
	gone := must(u.admin.PutOperator(u.ctx, schema.Operator{Name: "gone", Role: schema.RoleAdmin}))(t).Token
	u.load()
	servers := u.Servers()
	behind, current := servers[0], servers[1]
	must(u.once(behind, gone).Events(u.ctx))(t)
	behind.Kill()
	u.check(u.admin.RemoveOperator(u.ctx, "gone"))
	current.Kill()
	servers[2].Kill()

	u.check(errors.Join(behind.Start(), current.Start()))
	for _, p := range servers[:2] {
		u.eventually("the gate waits only for the third server", func() bool {
			return slices.Equal(must(u.via(p).ForceGate(u.ctx, schema.ForceGate{}))(t).Missing, []string{servers[2].Name})
		})
	}
	_, err := u.once(behind, gone).ForceGate(u.ctx, schema.ForceGate{AcceptLoss: true})
	u.expect(schema.Unauthenticated, err)
	if must(u.via(current).ForceGate(u.ctx, schema.ForceGate{}))(t).Open {
		t.Error("the gate was opened")
	}
	must(u.via(behind).ForceGate(u.ctx, schema.ForceGate{AcceptLoss: true}))(t)
	must(u.via(behind).Events(u.ctx))(t)
}
