package owner

import (
	"slices"

	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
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

// shedPatience is to a shed what offerPatience is to any other call.
const shedPatience protocol.Millis = 100

// callOverdue reports whether a call has waited for long enough. After a large cancel some wave is always due, and a section's next
// would be booked as soon as its last was, so an offer might not begin until all were over. Beginning one holds up no withdrawal.
func (o *Owner) callOverdue() bool {
	return slices.ContainsFunc(o.jobs, func(j *job) bool {
		return j.reserves != nil && (o.elapsed(j.askedAt, offerPatience) || j.reserves.Reserve.Shed != "" && o.elapsed(j.askedAt, shedPatience))
	})
}

// servesShed reports whether a plan is for a shed that is not over.
func (o *Owner) servesShed(plan *protocol.Plan) bool {
	return slices.ContainsFunc(plan.Events, func(id protocol.EventID) bool {
		e := o.state.Event(id)
		return e != nil && e.Shed != "" && e.End > o.now.Minute()
	})
}
