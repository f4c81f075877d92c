package planner

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// A round has one timeline, and a cut in it holds up the recovery of every transformer. A shed is no cut of its neighbours, so a
// shed transformer is planned in rounds of its own. Each side takes the other's plans as given, and both keep to the feeder's ceiling.
// That lasts only until the shed is over, if the transformer has a part in a later cut. Two planners would each leave that cut to the other.

// Crew plans one section, with a Planner for each transformer that is shed and one for all the rest. The zero value is ready for use.
type Crew struct {
	Planner
	sheds     map[int]*Planner // by position
	protector protector
	// gifts has what timed holds were last found to give.
	gifts []heldGift
}

// Touch is Planner.Touch.
func (c *Crew) Touch(transformer int) {
	c.protector.touch(transformer)
	if p := c.sheds[transformer]; p != nil {
		p.Touch(transformer)
	} else {
		c.Planner.Touch(transformer)
	}
}

// Retry is Planner.Retry.
func (c *Crew) Retry() {
	c.Planner.Retry()
	c.protector.retry()
	for _, p := range c.sheds {
		p.Retry()
	}
}

// Due takes note of a problem's orders, and returns all that Solve would read of its section. It simulates nothing.
func (c *Crew) Due(problem Problem) (due Reading) {
	problem = problem.less(c.gifts)
	due = c.protector.due(problem)
	due.leaveUnread(func(position int) bool { return c.protector.notes[position].waits })
	c.each(problem, func(p *Planner, _ part, own Problem) {
		reads := p.due(own)
		due = Reading{due.Whole || reads.Whole, due.Trims || reads.Trims, append(due.Positions, reads.Positions...), append(due.Checks, reads.Checks...), due.Waiting || reads.Waiting}
	})
	return due
}

func (c *Crew) replan(problem Problem) (proposals []Proposal) {
	problem.protecting = c.protector.due(problem)
	c.each(problem, func(p *Planner, part part, own Problem) {
		for _, proposal := range p.replan(own) {
			if part.has(proposal.Transformer) {
				proposals = append(proposals, proposal)
			}
		}
	})
	return c.protector.replan(problem, proposals)
}

// each gives every planner that the orders call for its part of the section, and its orders.
func (c *Crew) each(problem Problem, do func(*Planner, part, Problem)) {
	section, admitted := problem.Section, problem.Asks
	give := func(p *Planner, part part) {
		own := part.of(problem)
		if own.Recovery.From == 0 && !slices.ContainsFunc(own.Asks, func(o Order) bool { return !o.apart }) {
			own.Asks = nil
		}
		do(p, part, own)
	}
	shed, planners := plannedApart(problem.Now.Minute(), admitted), c.sheds
	for position := range planners {
		if !slices.Contains(shed, position) && servesCutAfter(problem.Now.Minute(), position, admitted) {
			c.Planner.Retry()
		}
	}
	give(&c.Planner, part{Section: section, positions: shed, rest: true})
	c.sheds = make(map[int]*Planner, len(shed))
	for i, position := range shed {
		if c.sheds[position] = planners[position]; planners[position] == nil {
			c.sheds[position] = new(Planner)
		}
		give(c.sheds[position], part{Section: section, positions: shed[i : i+1]})
	}
}

// plannedApart returns, in rising order, the positions of the transformers that have planners of their own.
func plannedApart(now protocol.Minute, orders []Order) []int {
	return slices.DeleteFunc(shedAfter(0, orders), func(position int) bool {
		var end protocol.Minute
		for i := range orders {
			if o := &orders[i]; o.Shed && o.covers(position) {
				end = max(end, o.End)
			}
		}
		return end <= now && servesCutAfter(end, position, orders)
	})
}

// servesCutAfter reports whether a transformer is in the scope of an event, other than a shed, whose cut lasts beyond a minute.
func servesCutAfter(m protocol.Minute, position int, orders []Order) bool {
	return slices.ContainsFunc(orders, func(o Order) bool { return !o.Shed && o.End > max(o.Start, m) && o.covers(position) })
}

// shedAfter returns, in rising order, the positions of the transformers whose shed lasts beyond a minute.
func shedAfter(m protocol.Minute, orders []Order) (positions []int) {
	for _, o := range orders {
		if o.Shed && o.End > m {
			positions = append(positions, o.Only...)
		}
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// part is a Section in which only some transformers can be given plans: those listed, or the rest.
type part struct {
	Section
	positions []int
	rest      bool
}

// partFor returns the part of a section that can serve an order's minutes from one on.
func partFor(section Section, admitted []Order, order *Order, from protocol.Minute) part {
	if order.Shed && len(order.Only) > 0 {
		return part{Section: section, positions: order.Only}
	}
	return part{Section: section, positions: shedAfter(from, admitted), rest: true}
}

func (p part) has(position int) bool { return slices.Contains(p.positions, position) != p.rest }

// Read implements Section.
func (p part) Read(position int, into *Transformer) {
	if p.Section.Read(position, into); !p.has(position) {
		for _, d := range into.devices {
			d.Fixed = true
		}
	}
}

// of returns the part's own problem, in which the sheds of other transformers are set apart.
func (p part) of(whole Problem) Problem {
	orders := slices.Clone(whole.Asks)
	if !p.rest {
		whole.Recovery, whole.Feedback = Recovery{}, nil // a shed gives all that it can, whatever a cut around it needs
	}
	for i := range orders {
		if o := &orders[i]; o.Shed && !slices.ContainsFunc(o.Only, p.has) {
			o.apart, o.aside, o.Only = true, o.Only, []int{}
		}
	}
	whole.Section = p
	return whole.with(orders)
}
