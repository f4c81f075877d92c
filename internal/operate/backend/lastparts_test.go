package backend

import (
	"testing"
	"time"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/schema"
)

func TestAReportIsOfAllItsShardsOrIsNotGiven(t *testing.T) {
	start := time.Date(2027, 1, 18, 22, 0, 0, 0, time.UTC)
	event, shards := schema.Event{ID: 1, Call: schema.Call{Start: start}}, []grid.Shard{1, 2}
	var last lastParts
	// At some minute of the cut, each shard that answers has 100 homes, and 90 kW once it has begun.
	report := func(minute time.Duration, query schema.ReductionQuery, answering ...grid.Shard) (schema.Reduction, bool) {
		now := start.Add(minute * time.Minute)
		var replies []shardReply
		for _, id := range answering {
			part := &schema.Reduction{Event: 1, AsOf: now, Homes: 100}
			if minute > 0 {
				part.MeanKW = 90
			}
			replies = append(replies, shardReply{id, &owner.Reply{View: &owner.View{Report: owner.Report{Reduction: part}}}})
		}
		parts, _, whole := last.complete(event, query, shards, replies, now)
		return settle.Merge(parts...), whole
	}
	all := schema.ReductionQuery{}
	if r, whole := report(-2, all, 1); whole {
		t.Errorf("a shard has never answered, and the report is %+v", r)
	}
	report(-1, all, 2)
	if r, whole := report(2, all, 1); whole {
		t.Errorf("a shard has said nothing of the cut, and the report is %+v", r)
	}
	if r, whole := report(4, all, 2); !whole || r.Homes != 200 || r.MeanKW != 180 || !r.AsOf.Equal(start.Add(2*time.Minute)) {
		t.Errorf("the shards answered two minutes apart, and the report is %+v, whole: %v", r, whole)
	}
	if r, whole := report(5, schema.ReductionQuery{Feeder: "oak"}, 2); whole {
		t.Errorf("the whole event's part stood in for a feeder's: %+v", r)
	}
	if r, whole := report(8, all, 2); whole {
		t.Errorf("a shard has been silent for six minutes, and the report is %+v", r)
	}
}
