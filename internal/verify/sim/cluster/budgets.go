package cluster

import (
	"context"
	_ "embed"
	"fmt"

	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/model/budget"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

//go:embed budgets.yaml
var budgetsScenario []byte

// RunBudgets is Run for two feeders in different shards, under a substation's rating and an order's limit. It checks,
// from what the shards have committed, that no share is ever raised to watts that another shard still has.
func RunBudgets(seed uint64, options *Options) (Result, error) {
	return run(seed, options, func(s *simulation) {
		s.assemble(&sharers{fleet: newFleet(s, budgetsScenario), shares: map[budget.Key]*[shardCount + 1]budget.Budget{}}, pick(s, 3, 3, 5))
		s.storm()
	})
}

// sharers is a fleet whose feeders share limits.
type sharers struct {
	*fleet
	// shares has, by shard, what each has last committed of a budget.
	shares map[budget.Key]*[shardCount + 1]budget.Budget
}

func (f *sharers) stateMachines(p *process) []core.StateMachine {
	p.server = newServer(f.fleet, p, func(s *server, with *host.Surroundings) {
		applied := with.ShardApplied
		with.ShardApplied = func(number grid.Shard, state *shard.State, result *shard.Result) {
			if applied(number, state, result); s.watched[number].first && is[*shard.Update](result.Command.Change) {
				f.committed(number, state.Budgets)
			}
		}
	})
	return p.server.host.Machines()
}

func (f *sharers) start() millis {
	f.beat()
	f.office.load()
	mill := func(feeder string) schema.FeederRating {
		return schema.FeederRating{Name: feeder, Substation: new("mill")}
	}
	ratings := schema.Ratings{
		Feeders: []schema.FeederRating{mill("oak"), mill("elm")}, Substations: []schema.SubstationRating{{Name: "mill", LimitKW: new(pick(f.simulation, 26.0, 32, 38))}},
	}
	f.office.insist("the ratings", func(ctx context.Context, b *backend.Backend) error {
		_, err := b.Rate(ctx, operatorName, ratings, schema.ImportOptions{})
		return err
	})
	f.origin = f.now
	// A feeder can give only while it is protected, so each of these orders moves the shares.
	for n := range 8 {
		order := schema.Protect{RequestID: fmt.Sprint("protect-", n), Scope: schema.Scope{pick(f.simulation, "oak", "elm")}, DurationMin: pick(f.simulation, 30, 60, 120)}
		if f.chance(0.2) {
			order.Scope, order.LimitKW = schema.Scope{"mill"}, 30
		}
		f.office.at(1, 110, func() {
			f.office.submit(order.RequestID, func(ctx context.Context, b *backend.Backend) error {
				_, err := b.Protect(ctx, operatorName, order)
				return err
			}, must)
		})
	}
	if f.chance(0.3) {
		f.office.at(30, 90, func() { f.office.call("event", 30, nil) })
	}
	return f.now + f.between(40*second, 60*second)
}

// shareIn returns a shard's share in minute m, or false if it has yet to be given one.
func shareIn(b budget.Budget, m protocol.Minute) (protocol.Watts, bool) {
	if len(b.Shares) == 0 {
		return 0, false
	}
	return b.Shares[0].Allowed.At(m), b.Shares[0].Allowed.At(m) != budget.Ample
}

func (f *sharers) committed(number grid.Shard, budgets []budget.Budget) {
	for _, b := range budgets {
		if f.shares[b.Key] == nil {
			f.shares[b.Key] = new([shardCount + 1]budget.Budget)
		}
		held, raised := f.shares[b.Key], false
		for m := f.clock().Minute(); m < f.world.Start.Minute()+protocol.Horizon/2; m += budget.Quarter {
			was, had := shareIn(held[number], m)
			if is, _ := shareIn(b, m); had && is > was && b.Limit.At(m) != protocol.Free {
				if other, has := shareIn(held[shardCount+1-number], m); !has || is+other > b.Limit.At(m) {
					fail("a budget was doubled: shard %d went from %d to %d W of %d at %v, while the other had %d", number, was, is, b.Limit.At(m), m, other)
				}
				raised = true
			}
		}
		if held[number] = b; raised {
			f.note("share raised", number)
		}
	}
}

// conclude also requires the substation's rating to have been divided.
func (f *sharers) conclude() {
	f.fleet.conclude()
	held, end := f.shares[budget.Key{Substation: "mill"}], f.world.End.Minute()
	first, _ := shareIn(held[1], end)
	if second, _ := shareIn(held[2], end); min(first, second) == 0 || first+second > held[1].Limit.At(end) {
		fail("the rating was left in shares of %d and %d W", first, second)
	}
}
