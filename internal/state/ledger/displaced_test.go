package ledger_test

import (
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

func TestAnAccountKeepsTheProtectingPlanThatACutsHasReplaced(t *testing.T) {
	const now protocol.Minute = 30_000_000
	caps := protocol.Schedule{{From: now + 10, Watts: 0}, {From: now + 40, Watts: protocol.Free}}
	var a ledger.Account
	take := func(p *protocol.Plan) {
		p.Version, p.AdoptBy, p.Caps = a.Issued+1, now+10, caps
		a.Add(p, now, false)
		a.Acknowledge(p.Version, 0, now)
	}
	// A new owner has only what a snapshot has.
	inherited := func() protocol.Version {
		var copied ledger.Account
		if err := wire.Decode(wire.Append(nil, &a), &copied); err != nil {
			t.Fatal(err)
		}
		if p := copied.LastProtecting(); p != nil {
			return p.Version
		}
		return 0
	}
	for i, step := range []struct {
		cuts bool
		want protocol.Version
	}{{true, 0}, {false, 2}, {true, 2}, {true, 2}, {false, 5}, {true, 5}} {
		plan := new(protocol.Plan)
		if step.cuts {
			plan.Events, plan.CutEnd, plan.Restart = []protocol.EventID{1}, now+40, now+40
		}
		if take(plan); inherited() != step.want {
			t.Errorf("after plan %d the last protecting one is %d, want %d", i+1, inherited(), step.want)
		}
	}
	if a.Expire(now + 24*60); inherited() != 0 {
		t.Error("it is kept after every plan has ended")
	}
}
