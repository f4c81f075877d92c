package phases

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/trace"
)

// phase is one stage of the work, as far as the first call and the first loss of a node go.
type phase struct {
	name string
	// Its times count from origin, and the machines are charged to it from began.
	origin, began trace.Millis
	// spans is its work, and done has each shard's end.
	spans []span
	done  map[int]ending
}

type ending struct {
	at   trace.Millis
	node *node
}

// ofSpans returns a phase that ends on each shard with the last of its spans.
func ofSpans(name string, origin trace.Millis, spans []span) phase {
	p := phase{name: name, origin: origin, spans: spans, done: map[int]ending{}}
	for i, s := range spans {
		if i == 0 || s.Began < p.began {
			p.began = s.Began
		}
		p.done[s.Shard] = ending{s.Ended, s.node}
	}
	return p
}

// firstOfEach keeps one span for each section, or for each shard if they have no section.
func firstOfEach(spans []span) []span {
	seen := map[[2]int]bool{}
	return slices.DeleteFunc(spans, func(s span) bool {
		key := [2]int{s.Shard, s.Section}
		had := seen[key]
		seen[key] = true
		return had
	})
}

// wholeRounds returns each section's first round in a period that simulated most of its homes.
func (r *Run) wholeRounds(from, until trace.Millis) []span {
	return firstOfEach(slices.DeleteFunc(r.find("plan round", from, until), func(s span) bool { return s.Simulated < s.Homes }))
}

func (r *Run) phases() []phase {
	imported, protected, called := min(r.first("control Stage", 0), r.first("control Import", 0)), r.first("control Protect", 0), r.first("control Call", 0)
	decided, taught := r.first("control Decide", called), r.first("request History", 0)
	lost, orphans := r.loss()
	calm := r.end
	if lost > decided {
		calm = lost
	}
	const clocksDiffer = 500
	released := ofSpans("first plans sent", called, firstOfEach(r.find("request Change", max(called, decided-clocksDiffer), r.end)))
	all := []phase{
		ofSpans("import of the fleet", imported, r.find("request Change", imported, min(taught, protected, called))),
		ofSpans("import of history", taught, r.find("request History", taught, min(protected, called))),
		ofSpans("protection", protected, r.wholeRounds(protected, r.end)),
		ofSpans("offer", called, r.find("plan offer", called, decided)),
		ofSpans("booking", called, r.find("commit Promise", called, decided)),
		released,
		r.delivery(released),
		ofSpans("joiners", called, r.find("plan joiners", decided, calm)),
		ofSpans("second round", called, r.wholeRounds(decided, r.end)),
	}
	all = append(all, r.recovery(lost, orphans)...)
	if calls := r.find("control Call", 0, r.end); len(calls) > 0 && calls[0].Due < r.end {
		all = append(all, ofSpans("cut: first measure", calls[0].Due, firstOfEach(r.find("request Balance", calls[0].Due, r.end))),
			phase{name: "cut: as far as it ran", origin: calls[0].Due, began: calls[0].Due, done: map[int]ending{0: {at: r.end}}})
	}
	all = append(all, r.report())
	return slices.DeleteFunc(all, func(p phase) bool { return len(p.done) == 0 })
}

// delivery ends on a shard when the plans that await an answer are down by nine tenths of what the call added.
func (r *Run) delivery(released phase) phase {
	p := phase{name: "first plans answered, 9 in 10", origin: released.origin, began: released.began, done: map[int]ending{}}
	for shard, sent := range released.done {
		before, most := -1, 0
		for _, sample := range sent.node.between(released.began, r.end) {
			s, owned := sample.Shards[shard]
			if before < 0 {
				before = s.Unanswered
			}
			if most = max(most, s.Unanswered); owned && most > before && sample.At > sent.at && 10*(s.Unanswered-before) <= most-before {
				p.done[shard] = ending{sample.At, sent.node}
				break
			}
		}
	}
	return p
}

// loss returns when a server or a worker first stopped, to within a second, and the shards of all that stopped with it.
func (r *Run) loss() (at trace.Millis, orphans map[int]bool) {
	const together = 5000
	var stops []*trace.Sample
	for _, n := range r.nodes {
		if n.role != string(identity.Gateway) {
			stops = append(stops, n.stops(r.end)...)
		}
	}
	slices.SortFunc(stops, func(a, b *trace.Sample) int { return cmp.Compare(a.At, b.At) })
	at, orphans = r.end, map[int]bool{}
	for _, s := range stops {
		if at = min(at, s.At); s.At < at+together {
			for shard := range maps.Keys(s.Shards) {
				orphans[shard] = true
			}
		}
	}
	// A shard may have left its node in that last second.
	for _, s := range r.find("takeover", at-together, at) {
		if len(s.node.between(at, at+2*together)) > together/1000 {
			delete(orphans, s.Shard)
		}
	}
	return at, orphans
}

// recovery returns the phases that follow a loss.
func (r *Run) recovery(lost trace.Millis, orphans map[int]bool) []phase {
	theirs := func(spans []span) []span {
		return slices.DeleteFunc(spans, func(s span) bool { return !orphans[s.Shard] })
	}
	fetches, takeovers := firstOfEach(theirs(r.find("fetch", lost, r.end))), firstOfEach(theirs(r.find("takeover", lost, r.end)))
	started := ofSpans("after a loss: owners started", lost, takeovers)
	fetches = slices.DeleteFunc(fetches, func(s span) bool { return s.Ended > started.done[s.Shard].at }) // a server needs none
	return []phase{
		ofSpans("after a loss: copies fetched", lost, fetches),
		started,
		ofSpans("after a loss: planned again", lost, theirs(r.wholeRounds(lost, r.end))),
	}
}

// report is the last that was asked for.
func (r *Run) report() phase {
	spans := r.find("request Reduction", 0, r.end)
	slices.Reverse(spans)
	spans = firstOfEach(spans)
	slices.Reverse(spans)
	p := ofSpans("report", 0, spans)
	p.origin = p.began
	return p
}

// endings returns those of the shards in order.
func (p phase) endings() (shards []int) {
	return slices.SortedFunc(maps.Keys(p.done), func(a, b int) int { return cmp.Or(cmp.Compare(p.done[a].at, p.done[b].at), a-b) })
}

// reached returns when a share of the shards had finished.
func (p phase) reached(pct int) trace.Millis { return p.done[percentile(p.endings(), pct)].at }

func percentile[T any](sorted []T, pct int) T { return sorted[(len(sorted)*pct+99)/100-1] }

// single reports whether a span is one that somebody waits for.
func (s span) single() bool {
	return strings.HasPrefix(s.What, "request ") || strings.HasPrefix(s.What, "commit ") || s.What == "takeover" || s.What == "fetch"
}
