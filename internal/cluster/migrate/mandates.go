package migrate

import (
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/format3/shard"
	oldcontrol "northmere.example/rebound/internal/cluster/migrate/old/control"
	oldgrid "northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Earlier releases did not note what a plan may no longer hold a home for, nor where an event's homes had gone.

// inferMandates marks releases, and plans that were made for minutes which an event may have given up since.
func inferMandates(s *shard.State) {
	for _, t := range s.Transformers {
		for i := range t.Ledger.Accounts {
			account := &t.Ledger.Accounts[i]
			if account.Departed || int(account.Slot) >= len(s.Devices) {
				continue
			}
			d := &s.Devices[account.Slot]
			// A release was a plan with no caps that could be adopted until the override's end.
			if newest := account.Newest(); newest != nil && newest.End() == 0 && newest.AdoptBy == d.OverriddenUntil {
				d.ReleasedUntil = d.OverriddenUntil
			}
			for _, plan := range account.Plans {
				if plan.Version <= account.Issued {
					inferRecall(s, d, plan)
				}
			}
		}
	}
}

// inferRecall cannot know where a changed event used to end, so it takes the end of the plan's last cut. Cuts that stand are left as they are.
func inferRecall(s *shard.State, d *shard.Device, plan *protocol.Plan) {
	for _, id := range plan.Events {
		e := s.Event(id)
		if e == nil || e.Revision == 1 || e.End >= plan.CutEnd {
			continue
		}
		if d.Recall.Until == 0 || e.End < d.Recall.From {
			d.Recall.Event, d.Recall.From = id, e.End
		}
		d.Recall.Through, d.Recall.Until = max(d.Recall.Through, plan.Version), max(d.Recall.Until, plan.CutEnd)
	}
}

// hostsOf returns the shards that have not heard of a recent event. Any of them may have been given one of its homes.
func hostsOf(s *oldcontrol.State, e *oldcontrol.Event) (hosts []oldgrid.Shard) {
	var lastEnd protocol.Minute
	for _, r := range e.Revisions {
		lastEnd = max(lastEnd, r.End)
	}
	if e.Decision == schema.Refused || lastEnd+shard.RollKept < s.Swept.Minute() {
		return nil
	}
	for id := range oldgrid.Shard(s.Directory.Shards) {
		if !slices.Contains(e.Shards, id+1) {
			hosts = append(hosts, id+1)
		}
	}
	return hosts
}

// eventsOf adds their hosts to the events.
func eventsOf(s *oldcontrol.State) []fields {
	events := make([]fields, len(s.Events))
	for i, e := range s.Events {
		events[i] = fieldsOf(e).with("hosts", hostsOf(s, e))
	}
	return events
}
