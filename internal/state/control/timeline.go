package control

import (
	"slices"
	"sort"

	"northmere.example/rebound/protocol"
)

// A server dates the commands of its own term by its timer. The timeline dates operators' last commands by the
// cluster's clock, so that a request keeps its place among them through a change of leader or a restart.

const timelineLength = 4096

// datedCommand says that the commands up to an index had been proposed by a time.
type datedCommand struct {
	index int64            `wire:"1"`
	at    protocol.Instant `wire:"2"`
}

func (s *State) date(c *Command) {
	if !c.TrustedAt {
		return
	}
	// After the clock has been set back, what lies ahead of it tells nothing.
	sound := sort.Search(len(s.timeline), func(i int) bool { return s.timeline[i].at > c.At })
	s.timeline = append(s.timeline[min(sound, max(0, sound+1-timelineLength)):sound], datedCommand{int64(s.Index()), c.At})
}

// IndexesAround returns the last index known to have been proposed before from, with its time, and the first known to have been after until. Either may be zero.
func (s *State) IndexesAround(from, until protocol.Instant) (before uint64, at protocol.Instant, after uint64) {
	for _, known := range slices.Backward(s.timeline) {
		switch {
		case known.at < from:
			return uint64(known.index), known.at, after
		case known.at > until:
			after = uint64(known.index)
		}
	}
	for i := range slices.Backward(s.actions) { // such as those of an earlier release
		if a := &s.actions[i]; a.at < from && (after == 0 || a.index < after) && (len(s.timeline) == 0 || a.index < uint64(s.timeline[0].index)) {
			return a.index, a.at, after
		}
	}
	return 0, from, after
}
