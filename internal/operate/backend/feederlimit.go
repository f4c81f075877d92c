package backend

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/budget"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// divided returns the budget of an order that is only previewed, as the coordinator would first divide it.
func (b *Backend) divided(ctx context.Context, whole budget.Budget, order *protection.Order, shards []grid.Shard, now protocol.Minute) (budget.Budget, error) {
	if len(whole.Shares) < 2 {
		return whole, nil
	}
	query, needs := &owner.NeedsQuery{Supposed: order}, map[budget.Section]*budget.Need{}
	for _, share := range whole.Shares {
		query.Feeders = append(query.Feeders, share.Feeder)
	}
	replies, err := b.gatherAll(ctx, shards, owner.Request{Query: &owner.Query{Needs: query}})
	for _, r := range replies {
		r.AddNeeds(needs, r.shard)
	}
	return whole.After(whole.Moves(needs, now), now, 0), err
}

// addLimits lists what is expected under each budget of which the shards have foreseen every section, the longest over first.
func addLimits(into *schema.Overloads, budgets []budget.Budget, replies []shardReply, now protocol.Minute) {
	loads := map[budget.Section]owner.SectionLoad{}
	for _, r := range replies {
		for _, load := range r.View.Loads {
			loads[budget.Section{Feeder: load.Feeder, Shard: r.shard}] = load
		}
	}
	for _, b := range budgets {
		if slices.ContainsFunc(b.Shares, func(s budget.Share) bool { return loads[s.Section].Feeder == "" }) {
			continue
		}
		row := schema.LimitOverload{Name: b.Key.Substation + b.Key.Feeder, LoadProspect: prospectOf(b.Shares, b.Limit.At, loads, now)}
		switch {
		case row.PeakAt.IsZero():
			continue
		case b.Key.Feeder != "":
			row.Kind = schema.LimitOfFeeder
		case b.Key.Substation != "":
			row.Kind = schema.LimitOfSubstation
		case b.Key.Order != 0:
			row.Kind, row.Name = schema.LimitOfOrder, fmt.Sprint(b.Key.Order)
		default:
			row.Kind, into.Feeders = schema.LimitProposed, feedersUnder(b, loads, now)
		}
		into.Limits = append(into.Limits, row)
	}
	slices.SortStableFunc(into.Limits, func(a, b schema.LimitOverload) int {
		return cmp.Or(b.OverMin-a.OverMin, cmp.Compare(b.PeakKW/b.LimitKW, a.PeakKW/a.LimitKW))
	})
}

func feedersUnder(b budget.Budget, loads map[budget.Section]owner.SectionLoad, now protocol.Minute) (feeders []schema.FeederOverload) {
	for rest := b.Shares; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].Feeder == rest[0].Feeder {
			n++
		}
		allowed := func(m protocol.Minute) (sum protocol.Watts) {
			for _, share := range rest[:n] {
				sum = min(sum+share.Allowed.At(m), b.Limit.At(m))
			}
			return sum
		}
		feeders = append(feeders, schema.FeederOverload{Feeder: rest[0].Feeder, LoadProspect: prospectOf(rest[:n], allowed, loads, now)})
		rest = rest[n:]
	}
	return feeders
}

func prospectOf(shares []budget.Share, limitAt func(protocol.Minute) protocol.Watts, loads map[budget.Section]owner.SectionLoad, now protocol.Minute) (p schema.LoadProspect) {
	worst, worstProtected := math.Inf(-1), math.Inf(-1)
	// No plan can reach the present quarter hour, so it counts neither with protection nor without.
	for m := now - now%budget.Quarter + budget.Quarter; m < now+protocol.Horizon-budget.Quarter; m += budget.Quarter {
		limit := limitAt(m + budget.Quarter/2)
		if limit == protocol.Free {
			continue
		}
		var usual, protected float64
		for _, share := range shares {
			usual, protected = usual+loads[share.Section].Usual.At(m).KW(), protected+loads[share.Section].Protected.At(m).KW()
		}
		if usual-limit.KW() > worst {
			worst, p.LimitKW, p.PeakAt, p.PeakKW = usual-limit.KW(), limit.KW(), m.Start().Time(), math.Round(usual)
		}
		if usual > limit.KW() {
			p.OverMin += int(budget.Quarter)
		}
		if protected-limit.KW() > worstProtected {
			worstProtected, p.ProtectedPeakKW = protected-limit.KW(), math.Round(protected)
		}
		if protected > limit.KW() {
			p.ProtectedOverMin += int(budget.Quarter)
		}
	}
	return p
}
