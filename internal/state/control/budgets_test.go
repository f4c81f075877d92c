package control_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/budget"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestAFeederInTwoShardsHasItsRatingOnce(t *testing.T) {
	c := newCluster(t, 2)
	var fleet grid.Fleet
	for _, id := range []string{"a", "b"} {
		fleet.Transformers = append(fleet.Transformers, grid.Transformer{ID: id, Feeder: "long", WeatherZone: "z", Nameplate: 10_000_000, Limit: 10_000_000})
	}
	c.do(&control.Import{Rows: fleet.Rows()})
	c.do(control.RateOf(schema.Ratings{Feeders: []schema.FeederRating{{Name: "long", LimitKW: new(15_000.0)}}}))
	for range 5 {
		c.step()
	}
	c.settle()
	var shares []protocol.Watts
	for _, s := range c.shards {
		shares = append(shares, s.state.Budgets[0].On("long").At(c.now.Minute()))
	}
	if !slices.Equal(shares, []protocol.Watts{7_500_000, 7_500_000}) {
		t.Errorf("its sections are held under %v W", shares)
	}

	// Devices may hold plans for shares that a restore has lost, so no answer from before it frees any.
	b, version := c.state.Budgets()[0], uint64(c.state.Version())
	wish := func(n int, watts protocol.Watts) budget.Move {
		return budget.Move{Section: b.Shares[n].Section, Wish: budget.Profile{Watts: []protocol.Watts{watts}}, Version: version + 1}
	}
	move := func(moves ...budget.Move) protocol.Watts {
		c.must(&control.Command{Change: &control.MoveShares{Budgets: []control.BudgetMoves{{Key: b.Key, Moves: moves}}}})
		return c.state.Budgets()[0].Shares[1].Allowed.At(c.now.Minute())
	}
	move(wish(0, 1))
	move(wish(0, 1), wish(1, 7_500_000))
	c.state.Restore(7, c.now)
	c.state.Resend(c.now)
	if got := move(wish(0, 1), wish(1, 14_000_000)); got != 7_500_000 {
		t.Errorf("after a restore, a share rose to %d W", got)
	}
}

func TestAScopeMayNameASubstationButNoNameWidens(t *testing.T) {
	c := loaded(t)
	in := func(feeder, substation string) schema.FeederRating {
		return schema.FeederRating{Name: feeder, Substation: &substation}
	}
	c.do(control.RateOf(schema.Ratings{Feeders: []schema.FeederRating{in("f0", "mill"), in("f1", "mill"), in("f2", "f0")}}))
	for name, want := range map[string][]string{"mill": {"f0", "f1"}, "f0": {"f0"}} {
		_, selected, _ := c.state.Directory.Select(schema.Scope{name})
		reach, err := c.state.Directory.Resolve(schema.Scope{name})
		if !slices.Equal(reach.Feeders, want) || !slices.Equal(selected.Feeders, want) || c.state.Directory.Summary().HomesIn(schema.Scope{name}) != reach.Homes {
			t.Errorf("%s selects %v and %v: %v", name, reach.Feeders, selected.Feeders, err)
		}
	}
}
