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
			if k.reassess(task, &owner.Balance{Promised: 1_000_000, Measured: measured, Expected: task.Promised}); len(k.effects.Proposals) > 0 {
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
	balance.Add(&owner.Balance{Promised: 1_000_000, Measured: 400_000, Expected: task.Promised, Changes: []string{schema.CauseDerated}})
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
