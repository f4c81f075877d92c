package backend

import (
	"errors"
	"maps"
	"slices"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/schema"
)

const (
	// valuesPerRequest keeps an owner's pause short.
	valuesPerRequest = 1 << 20
	// valuesInHand bounds the requests of one import that are made and not yet answered, which the budget for uploads does not count.
	// With its encoded copies, a value takes over ten bytes.
	valuesInHand = 2 * valuesPerRequest
)

// feeds has the requests of one feed or import for each shard, in order. Each is made only when its turn comes.
type feeds struct {
	requests map[grid.Shard][]func() owner.Request
	// largest is the most values that one of them has to make.
	largest int
}

func meterFeeds(sorted map[grid.Shard][]grid.MeterReading) feeds {
	f := feeds{requests: map[grid.Shard][]func() owner.Request{}}
	for id, readings := range sorted {
		f.requests[id] = append(f.requests[id], func() owner.Request { return owner.Request{Readings: readings} })
	}
	return f
}

func historyFeeds(history grid.Histories, sorted map[grid.Shard][]string, dryRun bool) feeds {
	f, most := feeds{requests: map[grid.Shard][]func() owner.Request{}}, partSize(history)
	for id, rest := range sorted {
		for id != 0 && len(rest) > 0 {
			count, cost := 1, history.Cost(rest[0])
			for ; count < min(most, len(rest)) && cost+history.Cost(rest[count]) <= valuesPerRequest; count++ {
				cost += history.Cost(rest[count])
			}
			part := rest[:count]
			f.requests[id] = append(f.requests[id], func() owner.Request { return owner.Request{History: history.Make(part), DryRun: dryRun} })
			f.largest, rest = max(f.largest, cost), rest[count:]
		}
	}
	return f
}

// partSize returns the most histories that go in one request, going by the first.
func partSize(history grid.Histories) int {
	values := 1
	for _, h := range history.Make(history.Transformers[:min(1, len(history.Transformers))]) {
		values += len(h.Load)
		for _, d := range h.Devices {
			values += len(d.Power) + len(d.Indoor)
		}
	}
	return min(max(1, valuesPerRequest/values), 256)
}

// send has as many shards asked at once as memory allows, and returns what they did not use. A shard that fails gets no more.
func (f feeds) send(s sched.Scheduler, ask func(grid.Shard, owner.Request) (*owner.Reply, error)) ([]schema.Unused, error) {
	delete(f.requests, 0)
	shards := slices.Sorted(maps.Keys(f.requests))
	unused, errs := make([][]schema.Unused, len(shards)), make([]error, len(shards))
	atOnce := min(len(shards), max(1, valuesInHand/max(1, f.largest)))
	sched.Each(s, atOnce, func(first int) {
		for i := first; i < len(shards); i += atOnce {
			for _, request := range f.requests[shards[i]] {
				var reply *owner.Reply
				if reply, errs[i] = ask(shards[i], request()); errs[i] != nil {
					break
				}
				unused[i] = append(unused[i], reply.Unused...)
			}
		}
	})
	return slices.Concat(unused...), errors.Join(errs...)
}
