package control

import "northmere.example/rebound/protocol"

// presumption is the time that servers believe only because it has stood. Plans and settlements
// cannot wait for ever, so they go by it. Retention can, so it leaves that time out.
type presumption struct {
	length protocol.Millis `wire:"1"`
	// since is when the present unproven gap was first recorded.
	since protocol.Instant `wire:"2"`
}

// follow takes one Sweep after another. Devices prove a gap when they first speak, so one that ends after more than a day may have only stood.
func (p *presumption) follow(wasPassed, passed, wasAt, at protocol.Instant) {
	was, is := wasAt.Sub(wasPassed), at.Sub(passed)
	if p.since != 0 && at.Sub(p.since) > day && was-is > sweptWithin {
		p.length += max(0, min(was-is, passed.Sub(wasPassed)))
	}
	p.length = max(0, p.length-max(0, wasPassed.Sub(passed))) // a correction takes it back
	switch {
	case is <= sweptWithin:
		p.since = 0
	case p.since == 0 || at < p.since:
		p.since = at
	}
}

// hear takes an administrator's word, which proves the cluster's time if it agrees with it.
func (p *presumption) hear(word, at protocol.Instant) {
	if max(word.Sub(at), at.Sub(word)) <= sweptWithin {
		*p = presumption{}
	}
}
