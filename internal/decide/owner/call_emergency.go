package owner

import (
	"slices"

	"northmere.example/rebound/internal/state/shard"
)

// A shed does not wait for a call that is being planned. Its section drops what it has done for the call, and does it again afterwards.

// shedWaits reports whether the section has yet to make its offer to a shed.
func (s *section) shedWaits() bool {
	o := s.owner
	return slices.ContainsFunc(o.jobs, func(j *job) bool {
		return j.reserves != nil && j.reserves.Reserve.Shed != "" && o.state.Covers(j.reserves.Reserve, s.index)
	})
}

// makeWay takes back the section's offer to an earlier call, if it has made one. It also ends a routine turn, whose plans would have the shed's made twice.
func (s *section) makeWay(shed *shard.Order) {
	o := s.owner
	if s.replanning.open() && s.replanning.Rank() == Routine {
		s.replanning.stop()
	}
	if s.idle() && o.state.Overtakes(shed.Event, s.index) {
		s.booking = true
		o.propose(&shard.Unreserve{Section: s.index, Shed: shed.Event}, func(result *shard.Result) {
			if s.booking = s.lastBook != nil; result.Err != nil {
				s.failedAt = o.now
			}
		})
	}
}
