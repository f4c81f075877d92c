package owner

import "slices"

// This file has what a trace says of an owner. Both methods need the owner to be held.

// Purpose names what an errand is for, and its section if it may book there.
func (e *Errand) Purpose() (purpose string, section int32) {
	switch s := e.books; {
	case s == nil && e.Rank() == Routine:
		return "expectation", 0
	case s == nil:
		return "preview", 0
	case e == s.offering:
		return "offer", s.index
	case e.Rank() == Call && s.owed() == nil && !slices.ContainsFunc(e.owner.jobs, func(j *job) bool { return j.reserves != nil }):
		return "joiners", s.index
	default:
		return "round", s.index
	}
}

// Unanswered counts the devices that owed an answer to a plan within the last second.
func (o *Owner) Unanswered() int { return len(o.mail.waiting) }
