package planner

import "northmere.example/rebound/protocol"

// Each answer to a plan touches its transformer, and most tell a planner nothing until the last has come. Reading a transformer
// is dear, so one that waits is left unread. It stays touched, and whether it waits is decided afresh for every turn: there is no
// wake-up to lose. If News misses a change, the wait still ends with the rest between two waves.

// News is all that can end a transformer's wait early. It is cheap to tell.
type News struct {
	// Upsets differs after any change but a device's taking the plan that it was sent.
	Upsets uint64
	// Awaited means that a device in touch has a plan to answer.
	Awaited bool
	// OutOfReach counts the devices that can be sent no plan for lack of answers.
	OutOfReach int
}

// Add counts in a device that has so many plans to answer. Silent is as in Device.
func (n *News) Add(silent bool, pending int) {
	n.Awaited = n.Awaited || !silent && pending > 0
	if silent || pending >= maxPending {
		n.OutOfReach++
	}
}

// lull is what a Planner remembers of a transformer that waits for its next wave.
type lull struct {
	// idleIn, unless it is zero, is the minute of a look that found nothing to do, and news is as it was then.
	idleIn protocol.Minute
	news   News
	// waits means that this turn would find the same.
	waits bool
}

// Hear spares the next turn the transformers that only wait. It must come before every turn, or none: then all that are touched are read.
func (c *Crew) Hear(now protocol.Instant, news func(position int) News) {
	c.hear(now, news)
	for _, p := range c.sheds {
		p.hear(now, news)
	}
	for position := range c.protector.notes {
		n := &c.protector.notes[position]
		n.waits = now.Sub(n.waved) < wavePatience && c.protector.pending(position, now) && news(position).Awaited
	}
}

func (p *Planner) hear(now protocol.Instant, news func(position int) News) {
	for position := range p.notes {
		n := &p.notes[position]
		if !n.touched {
			n.lull = lull{}
			continue
		}
		is := news(position)
		if n.waits = n.idleIn == now.Minute() && n.news == is && now.Sub(n.waved) < waveInterval; !n.waits {
			n.lull = lull{news: is}
		}
	}
}
