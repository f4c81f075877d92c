package owner

import "northmere.example/rebound/protocol"

// ownerCalls is the part of an Owner that answers calls and previews.
type ownerCalls struct {
	// Previews wait apart from other jobs, and come after all else.
	jobs, previews []*job
	// calledAt is when it was last at work on a call, or a wide cancel.
	calledAt protocol.Instant
}

// sectionCalls is the part of a section that makes its offers.
type sectionCalls struct {
	// offering makes first plans for a call. It needs no planner, so a cancel can be planned beside it.
	offering *Errand
	// offerBegunAt is when the snapshot for its latest offer was taken.
	offerBegunAt protocol.Instant
	// redone is the last event whose offer was made again, because the section had changed under it.
	redone   protocol.EventID
	quotes   []*quote        // oldest first
	standing []standingOffer // oldest first
	// sounded is its answer to the latest sounding, or nil.
	sounded *sounding
	// reaches has one for each running cut that has been looked at.
	reaches []reach
}
