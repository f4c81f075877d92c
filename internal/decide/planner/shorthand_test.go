package planner

import "northmere.example/rebound/protocol"

// Offer is Propose, with no limits.
func (*Planner) Offer(now protocol.Instant, section Section, admitted []Order, order Order) Offer {
	return Propose(Problem{Now: now, Section: section, Asks: admitted}, order)
}

// Replan is Solve, with no limits.
func (c *Crew) Replan(now protocol.Instant, section Section, admitted []Order) []Proposal {
	return Solve(Problem{Now: now, Section: section, Asks: admitted}, c).Proposals
}
