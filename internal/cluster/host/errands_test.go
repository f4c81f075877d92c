package host

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
)

func TestProcessorsGoByRankAndThenInTurn(t *testing.T) {
	p, ranks, claims := &processors{free: 1}, map[string]owner.Rank{}, map[string]*claim{}
	ask := func(name string, rank owner.Rank) {
		ranks[name] = rank
		claims[name] = p.claim(func() owner.Rank { return ranks[name] })
	}
	expect := func(want string) {
		t.Helper()
		for name, c := range claims {
			if granted := closed(c.granted); granted != (name == want) {
				t.Fatalf("%s has the processor: %t; want %q to get it", name, granted, want)
			}
		}
	}
	ask("call", owner.Call)
	ask("preview", owner.Preview)
	ask("replan", owner.Routine)
	ask("abandoned", owner.Call)
	ask("next section", owner.Call)
	p.release(claims["abandoned"])
	expect("call")
	if p.giveWay(claims["call"]) {
		t.Fatal("a call gave way to its equal")
	}
	ranks["replan"] = owner.Safety
	p.giveWay(claims["call"])
	for _, name := range []string{"replan", "call", "next section", "preview"} {
		expect(name)
		p.release(claims[name])
	}
	if p.free != 1 {
		t.Errorf("%d processors are left of one", p.free)
	}
}
