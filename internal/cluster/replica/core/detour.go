package core

import "slices"

// When the link between two servers is down, one way or both, their envelopes take a detour through
// a third. So a replica behind a broken link stays current, and knows its leaders. To the rest of
// the core a detour is only a slower link. A third server never passes an envelope to a fourth.

// hearsDirectly reports whether the beacon's sender has had an envelope straight from a server lately.
func (b *Beacon) hearsDirectly(id ServerID) bool {
	return slices.Contains(b.Hears, id) && !slices.Contains(b.Indirect, id)
}

// noteWay takes the way by which a peer's envelope has come. Silence alone says nothing of the link: the peer may be short of CPU.
func (c *Core) noteWay(from *peer, e *Envelope) {
	if e.Via == 0 {
		from.heardDirectly = c.now
	}
	from.linkDown = c.now-from.heardDirectly >= minPatience
}

func (c *Core) hearsDirectly(p *peer) bool { return c.hears(p.id) && !p.linkDown }

func (c *Core) heardIndirectly() (ids []ServerID) {
	for _, p := range c.peers {
		if c.hears(p.id) && !c.hearsDirectly(p) {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// arrives reports whether what this server sends straight to a peer is known to get there.
func (c *Core) arrives(p *peer) bool { return c.hears(p.id) && p.beacon.hearsDirectly(c.self.ID) }

// linked reports whether messages pass both ways without a detour.
func (c *Core) linked(id ServerID) bool {
	return id == c.self.ID || c.hearsDirectly(c.peer(id)) && c.arrives(c.peer(id))
}

// quiet reports whether a peer has been silent for long enough to try a detour. That does no harm, so it takes no patience.
func (c *Core) quiet(p *peer) bool { return !p.connected || c.now-p.heard >= minPatience }

func (c *Core) quietPeers() (ids []ServerID) {
	for _, p := range c.peers {
		if c.hears(p.id) && c.quiet(p) {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// passes reports whether a peer has just said that what a server sends straight to it gets there.
func (c *Core) passes(from ServerID, to *peer) bool {
	return !c.quiet(to) && to.beacon.hearsDirectly(from) && !slices.Contains(to.beacon.Quiet, from)
}

// detour returns the peer through which to send to another, or nil if there is no need or no way.
func (c *Core) detour(to *peer) *peer {
	if c.passes(c.self.ID, to) {
		return nil
	}
	// Until it says whom it hears, try in turn those that hear it.
	known, first := !c.quiet(to), 0
	if !known {
		first = int(c.now / beaconEvery)
	}
	for i := range c.peers {
		third := c.peers[(first+i)%len(c.peers)]
		if c.passes(c.self.ID, third) && (known && c.passes(third.id, to) || !known && c.passes(to.id, third)) {
			return third
		}
	}
	return nil
}

// via returns a server that is linked both to this one and to another that is not, or zero.
func (c *Core) via(id ServerID) ServerID {
	if c.linked(id) || !c.hears(id) {
		return 0
	}
	for _, third := range c.peers {
		if c.linked(third.id) && third.beacon.hearsDirectly(id) && c.peer(id).beacon.hearsDirectly(third.id) {
			return third.id
		}
	}
	return 0
}

// post sends an envelope. The first lane's also go straight while there is a detour, which shows when the link is back.
func (c *Core) post(to *peer, lane int, envelope *Envelope) {
	third := c.detour(to)
	if third != nil {
		around := *envelope
		around.Via = third.id
		c.effects.Send = append(c.effects.Send, Outbound{Address: third.address, Lane: lane, Envelope: &around})
	}
	if to.address != "" && (third == nil || lane == 0) {
		c.effects.Send = append(c.effects.Send, Outbound{Address: to.address, Lane: lane, Envelope: envelope})
	}
}

// passOn forwards an envelope for which this server is the detour.
func (c *Core) passOn(e *Envelope) {
	at := slices.IndexFunc(c.peers, func(p *peer) bool { return p.id == e.To && p.address != "" })
	// This server may have moved to the address that the other had, and would pass it to itself for ever.
	if at < 0 || e.From.Cluster != c.self.Cluster || c.peers[at].address == c.address {
		return
	}
	lane := 0
	if len(e.Messages) > 0 {
		lane = laneOf(e.Messages[0].Group, e.Messages[0].Raft)
	}
	c.effects.Send = append(c.effects.Send, Outbound{Address: c.peers[at].address, Lane: lane, Envelope: e})
}
