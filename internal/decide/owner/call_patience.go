package owner

import (
	"slices"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// offerPatience is the longest that an offer waits for the change before it to take effect. Until then the change's old
// plans take room, or its reserved ones cannot be built upon, and an offer would be far below that of a moment later.
const offerPatience = 2 * protocol.Second

// changing reports whether an offer that was asked for at some time should still wait for the section.
func (s *section) changing(askedAt protocol.Instant) bool {
	o := s.owner
	if o.elapsed(askedAt, offerPatience) {
		return false
	}
	return o.state.ReservedFor(s.index) != 0 || s.replanning.open() || slices.ContainsFunc(s.members, func(index int32) bool {
		t := &o.transformers[index]
		return t.listed && t.waves > 0 && !o.elapsed(t.wavedAt, offerPatience) && (s.booking || t.due || o.awaitsAnswers(index))
	})
}

// callWaits reports whether the section is at work on an offer, or owes one whose patience has run out.
func (s *section) callWaits() bool {
	o := s.owner
	return s.called() || !s.barred() && slices.ContainsFunc(o.jobs, func(j *job) bool {
		return j.reserves != nil && o.elapsed(j.askedAt, offerPatience) && s.offered(j.reserves) == nil && o.state.Covers(j.reserves.Reserve, s.index)
	})
}

// turnTaken reports whether an earlier change has kW of the section that an offer made now would not see: it is reserved, or has yet to be booked.
// Whatever adds to the section's promises waits for that. The control group voids an answer if another change has come since.
func (s *section) turnTaken() bool {
	return s.owner.state.ReservedFor(s.index) != 0 || s.outdated() != nil
}

// stalled returns why no section can get on with its turns, or nil.
func (o *Owner) stalled() *schema.Error {
	switch {
	case o.state.Frozen:
		return schema.Errorf(schema.Unavailable, "new plans are frozen; unfreeze them and try again")
	case o.timeInDoubt():
		return schema.Errorf(schema.Unavailable, "no kW can be promised while the time is not known; 'rebound cluster show' says why")
	}
	return nil
}

// decisionPatience outlasts the planning of any call.
const decisionPatience = 100 * protocol.Second

// calledFirst reports whether a preview should wait for a call to be decided, or a change to be booked. It would take the devices with reserved plans for out of reach, and the change's kW for free.
func (s *section) calledFirst(askedAt protocol.Instant) bool {
	return s.owed() != nil || !s.owner.elapsed(askedAt, decisionPatience) && (s.called() || s.owner.state.ReservedFor(s.index) != 0)
}
