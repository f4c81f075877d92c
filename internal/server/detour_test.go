package server_test

import (
	"testing"

	"northmere.example/rebound/schema"
)

func TestBothEndsOfABrokenLinkTakeChangesAndAnswerRightly(t *testing.T) {
	t.Parallel()
	u := simulated(t, 3)
	u.load()
	leader := u.member(leadsControl)
	owner := u.member(func(m schema.Member) bool { return m.Name != leader.Name && m.Shards > 0 })
	u.check(u.admin.MoveShards(u.ctx, schema.ShardMove{Scope: schema.Scope{"f0"}, To: owner.Name}))
	u.check(u.via(leader).InjectFault(u.ctx, schema.Fault{Block: &[]string{owner.Name}}))
	u.check(u.via(owner).InjectFault(u.ctx, schema.Fault{Block: &[]string{leader.Name}}))

	err := u.via(owner).Derate(u.ctx, "f0-t0", schema.Derate{RequestID: "derate", LimitKW: 60})
	u.check(err)
	if got := must(u.via(leader).Ledger(u.ctx, "f0-t0", schema.Span{}))(t).Transformer.LimitKW; got != 60 {
		t.Errorf("the other end shows a limit of %g kW", got)
	}
}
