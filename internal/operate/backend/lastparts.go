package backend

import (
	"maps"
	"slices"
	"sync"
	"time"

	"northmere.example/rebound/internal/decide/holdout"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// reportLag is how far a reduction report may lag.
const reportLag = 5 * time.Minute

// lastParts keeps each shard's latest part of the reports that are being read. It stands in while that shard changes owner,
// since a sum of the other shards would be taken for what the event has delivered.
type lastParts struct {
	mu   sync.Mutex
	kept map[partKey]lastPart
}

type partKey struct {
	event protocol.EventID
	shard grid.Shard
}

type lastPart struct {
	// report is nil if the shard had measured nothing.
	report *schema.Reduction
	sums   *holdout.Sums
	heard  time.Time
}

// complete returns the parts of an event's report, and whether it has that of every shard. Only a report of the whole event has stand-ins.
func (l *lastParts) complete(event schema.Event, query schema.ReductionQuery, shards []grid.Shard, replies []shardReply, now time.Time) (parts []schema.Reduction, sums *holdout.Sums, whole bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.kept, func(_ partKey, part lastPart) bool { return now.Sub(part.heard).Abs() > reportLag })
	if l.kept == nil {
		l.kept = map[partKey]lastPart{}
	}
	whole = true
	for _, id := range shards {
		key, ofEvent := partKey{event.ID, id}, query == schema.ReductionQuery{}
		part, kept := l.kept[key]
		if i := slices.IndexFunc(replies, func(r shardReply) bool { return r.shard == id }); i < 0 {
			whole = whole && ofEvent && kept && part.standsIn(event.Call.Start, now)
		} else if part = (lastPart{replies[i].View.Reduction, replies[i].View.Sums, now}); ofEvent {
			l.kept[key] = part
		}
		if part.report != nil {
			parts, sums = append(parts, *part.report), sums.Plus(part.sums)
		}
	}
	return parts, sums, whole
}

// standsIn reports whether a part is recent enough. One from before the cut has no mean to add to those of the others.
func (p lastPart) standsIn(start, now time.Time) bool {
	return !now.After(start) || p.report != nil && p.report.AsOf.After(start)
}
