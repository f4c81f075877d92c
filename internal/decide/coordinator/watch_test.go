package coordinator

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestACutThatStaysMeasuredFarShortFallsShort(t *testing.T) {
	const start protocol.Minute = 30_000_000
	for measured, want := range map[commitment.Watts]protocol.Minute{400_000: 10, 900_000: 30} {
		k, order := New(control.New(1), nil), shard.Order{Event: 1, Start: start, End: start + 120}
		k.watch.shortSince = map[protocol.EventID]protocol.Instant{}
		task := &control.Task{Order: order, Round: control.Round{Homes: 1000}, Promised: commitment.Flat(order.Cut(), 1_000_000)}
		var after protocol.Minute
		for ; after < 30; after++ {
			k.now = (start + after).Start()
			if k.reassess(task, &owner.Balance{Promised: 1_000_000, Measured: measured, Reported: 1_000_000, Expected: task.Promised}); len(k.effects.Proposals) > 0 {
				if short := k.effects.Proposals[0].Change.(*control.Reassess).Shortfall; short.Expected != measured {
					t.Errorf("%d W are measured, and %d W expected", measured, short.Expected)
				}
				break
			}
		}
		if after != want {
			t.Errorf("with %d W measured, it said nothing for %d minutes", measured, after)
		}
	}
}

func TestAMeasuredShortfallIsPutDownToWhatHasChanged(t *testing.T) {
	const start protocol.Minute = 30_000_000
	k, order := New(control.New(1), nil), shard.Order{Event: 1, Start: start, End: start + 120}
	k.now, k.watch.shortSince = (start + 30).Start(), map[protocol.EventID]protocol.Instant{1: start.Start()}
	task := &control.Task{Order: order, Round: control.Round{Homes: 1000}, Promised: commitment.Flat(order.Cut(), 1_000_000)}
	var balance owner.Balance
	balance.Add(&owner.Balance{Promised: 1_000_000, Measured: 400_000, Reported: 400_000, Expected: task.Promised, Changes: []string{schema.CauseDerated}})
	k.reassess(task, &balance)
	if short := k.effects.Proposals[0].Change.(*control.Reassess).Shortfall; !slices.Equal(short.Causes, []string{schema.CauseDerated}) {
		t.Errorf("the causes are %v", short.Causes)
	}
}

func TestAFallToNothingIsNewsHoweverSmall(t *testing.T) {
	const start protocol.Minute = 30_000_000
	for _, c := range []struct {
		said, expected commitment.Watts
		news           bool
	}{{20_000, 0, true}, {0, 20_000, true}, {20_000, 10_000, false}, {0, 0, false}} {
		k, order, causes := New(control.New(1), nil), shard.Order{Event: 1, Start: start, End: start + 120}, []string{schema.CauseWithdrawn}
		k.now = (start - 60).Start()
		task := &control.Task{Order: order, Promised: commitment.Flat(order.Cut(), 1_000_000), Shortfall: &control.Shortfall{At: start, Expected: c.said, Causes: causes}}
		k.reassess(task, &owner.Balance{Expected: commitment.Flat(order.Cut(), c.expected), Causes: causes})
		if news := len(k.effects.Proposals) > 0; news != c.news {
			t.Errorf("from %d W to %d: news is %v", c.said, c.expected, news)
		}
	}
}

func TestAnEventFallsShortWheneverItsReportDoes(t *testing.T) {
	const start protocol.Minute = 30_000_000
	order := shard.Order{Event: 1, Start: start, End: start + 60}
	for name, c := range map[string]struct {
		after   protocol.Minute
		balance owner.Balance
		short   bool
	}{
		"a fifth under":        {30, owner.Balance{Reported: 8000}, true},
		"adding load":          {10, owner.Balance{Reported: -5000, OwnVariance: 9e6}, true},
		"half, by chance":      {30, owner.Balance{Reported: 4000, OwnVariance: 4e8}, true},
		"near the end":         {55, owner.Balance{Reported: 8500}, true},
		"a little under":       {30, owner.Balance{Reported: 9200}, false},
		"within chance":        {30, owner.Balance{Reported: 8000, OwnVariance: 9e6}, false},
		"too soon to tell":     {5, owner.Balance{Reported: 2000}, false},
		"just after takeovers": {30, owner.Balance{Unmeasured: true}, false},
	} {
		task := &control.Task{Order: order, Promised: commitment.Flat(order.Cut(), 10_000)}
		c.balance.Expected = task.Promised
		change := Assess(start+c.after, task, &c.balance, 0)
		if short := change != nil; short != c.short || short && change.Shortfall.Expected != max(c.balance.Reported, 0) {
			t.Errorf("%s: the change is %+v", name, change)
		}
	}
}
