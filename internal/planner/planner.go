// Package planner proposes plans for one section of a feeder. The ledger decides.
package planner

import "northmere.example/rebound/protocol"

// Planner plans one section. What it remembers only saves work, so a new owner
// starts with the zero value. It is not safe for concurrent use.
type Planner struct{}

// Offer works out first plans for a new order, on top of those already
// released. It changes nothing, so it also serves as a preview.
func (p *Planner) Offer(now protocol.Instant, section Section, released []Order, order Order) Offer {
	return Offer{}
}

// Touch says that something has changed at a transformer: a plan was
// acknowledged or declined, a silent device returned, a resident overrode, or
// its limit or enrolment changed. The next Replan looks at it.
func (p *Planner) Touch(transformer int) {}

// Replan returns the bookings that would improve on the plans now held. Call it
// every 20 seconds or so while there are orders, and at once when they change.
// It returns quickly if there is nothing to do.
func (p *Planner) Replan(now protocol.Instant, section Section, released []Order) []Proposal {
	return nil
}
