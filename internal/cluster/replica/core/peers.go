package core

import (
	"cmp"
	"slices"
	"time"
)

const (
	beaconEvery = 2
	// minPatience is five missed heartbeats, and leaves half a second to elect.
	minPatience = second / 2
	maxPatience = 4 * second
	// takenOverPerSecond is the size of all groups' states at which it takes about a second to replace a server.
	takenOverPerSecond = 320 << 20
)

// patience is how long silence must last to be taken for death. It grows when
// a shorter silence proves harmless, as on a machine short of CPU, and shrinks
// by a tick a second.
type patience struct {
	peak ticks
	at   ticks
}

func (p patience) get(now ticks) ticks { return max(minPatience, p.peak-(now-p.at)/second) }

// survive records a silence that ended. A very long one was an outage, and teaches nothing.
func (p *patience) survive(silence, now ticks) {
	if wanted := min(3*silence, maxPatience); silence < maxPatience && wanted > p.get(now) {
		*p = patience{peak: wanted, at: now}
	}
}

// peer is what this run knows of another server.
type peer struct {
	id      ServerID
	address string
	// name is what it last called itself, or empty.
	name        string
	incarnation uint64
	// heard is when its last envelope came, and heardDirectly the last with no detour. They mean nothing unless connected.
	heard, heardDirectly ticks
	// linkDown means that its envelopes come only by a detour.
	linkDown  bool
	connected bool
	patience  patience
	beacon    Beacon
	fitSince  ticks
	// word is its latest account of itself since this server started.
	word *Word
	// emptied means that a server with an empty disk has called under its name.
	emptied bool
	outbox  [Lanes]*Envelope
}

// peer returns the record of a server, making one if need be.
func (c *Core) peer(id ServerID) *peer {
	at, found := slices.BinarySearchFunc(c.peers, id, func(p *peer, id ServerID) int { return cmp.Compare(p.id, id) })
	if !found {
		c.peers = slices.Insert(c.peers, at, &peer{id: id})
	}
	return c.peers[at]
}

// admit notes that a server has spoken, and returns nil if it must be ignored.
func (c *Core) admit(from Sender, to ServerID, beacon *Beacon) *peer {
	if from.Cluster != c.self.Cluster || from.ID == c.self.ID {
		return nil
	}
	// Whomever it meant to call: on an old disk, it may know only servers that have since been replaced.
	if c.roster.Removed(from.ID) {
		if beacon != nil {
			dismissal := &Envelope{From: c.self, To: from.ID, Dismissed: true}
			c.effects.Send = append(c.effects.Send, Outbound{Address: beacon.Address, Envelope: dismissal})
		}
		return nil
	}
	if to != c.self.ID {
		// Servers that have taken each other's addresses all call the wrong one, and still say where they are.
		if beacon != nil && c.roster.byID(from.ID) != nil {
			c.peer(from.ID).address = beacon.Address
		}
		return nil
	}
	p := c.peer(from.ID)
	returned := !c.hears(p.id) || p.incarnation != from.Incarnation
	if p.incarnation != from.Incarnation {
		p.incarnation, p.beacon = from.Incarnation, Beacon{Gated: true}
		for _, g := range c.groups {
			g.forgetProgress(p.id)
		}
	} else if p.connected {
		p.patience.survive(c.now-p.heard, c.now)
	}
	if c.now-p.heard > 2*minPatience {
		p.fitSince = c.now
	}
	p.heard, p.connected, p.emptied = c.now, true, false
	if returned { // until it knows that it is heard, it counts this server as out of reach
		c.sendBeacon(p)
	}
	return p
}

func (c *Core) hearBeacon(p *peer, beacon *Beacon) {
	if !p.beacon.Fit {
		p.fitSince = c.now
	}
	p.beacon, p.address, p.name = *beacon, beacon.Address, beacon.Name
	for _, change := range beacon.Changes {
		if g := c.group(change.Group); g != nil {
			g.learnCommitted(p, change.At)
		}
	}
	if beacon.Gated {
		c.giveWord(p)
	}
}

func (c *Core) beaconDue() bool { return c.now%beaconEvery == 1 }

func (c *Core) tickPeers() {
	if c.beaconDue() {
		c.findLaggards()
		c.sendBeacon(c.peers...)
	}
	if c.now%second == 1 {
		c.callAround()
		c.weighStates()
	}
}

// callAround looks for silent members at the hints, and at the addresses that others have left. Whoever is there learns where this server is.
func (c *Core) callAround() {
	at := slices.IndexFunc(c.peers, func(p *peer) bool { return !c.hears(p.id) })
	if at < 0 {
		return
	}
	addresses := slices.Clone(c.hints)
	for _, m := range c.roster.Members {
		addresses = append(addresses, m.Address)
	}
	slices.Sort(addresses)
	for _, address := range slices.Compact(addresses) {
		if address != c.address && !slices.ContainsFunc(c.peers, func(p *peer) bool { return p.address == address }) {
			call := &Envelope{From: c.self, To: c.peers[at].id, Beacon: c.beacon()}
			c.effects.Send = append(c.effects.Send, Outbound{Address: address, Envelope: call})
		}
	}
}

func (c *Core) beacon() *Beacon {
	return &Beacon{
		Address: c.address, Gated: !c.open(), Fit: c.fit(c.self.ID), Hears: c.heardLately(), Indirect: c.heardIndirectly(),
		Pause: c.now < c.pausingUntil, Configured: c.configured(), Changes: c.leaderlessChanges(), Hung: c.writingFor() > hangLimit-hangNotice,
		Name: c.name, Stalling: c.stalling(c.self.ID), SlowDisk: c.slowDisk(c.self.ID), Laggards: c.laggards, Quiet: c.quietPeers(), Awaited: c.awaited(),
		Covered: c.coveredGroups(), TakesEmpty: true, Congested: c.choked,
	}
}

func (c *Core) sendBeacon(to ...*peer) {
	beacon := c.beacon()
	for _, p := range to {
		envelope := c.envelope(p, 0)
		envelope.Beacon, envelope.Leaving = beacon, c.roster.unwanted(p.id)
	}
}

// Disconnected reports that a peer's connection has broken. That is how a
// killed process shows, well before its silence does. A false alarm costs
// nothing: the others will refuse to replace a leader that they still hear.
func (c *Core) Disconnected(from Sender) {
	for _, p := range c.peers {
		if p.id == from.ID && p.incarnation == from.Incarnation {
			p.connected = false
		}
	}
}

// Starved reports that the host went without running for a time. Its peers
// may share the machine or the load, so it grows patient with all of them.
func (c *Core) Starved(d time.Duration) {
	c.patience.survive(min(ticks(d/TickInterval), maxPatience-1), c.now)
	c.standstills.note(d-time.Duration(c.leeway)*TickInterval, c.now)
}

// patienceWith makes no allowance for the silences of a peer that says that they are its own fault.
func (c *Core) patienceWith(p *peer) ticks {
	own := max(c.patience.get(c.now), minPatience+c.leeway)
	if p.beacon.Stalling {
		return own
	}
	return max(own, p.patience.get(c.now))
}

// weighStates sets the leeway. Replacing a leader that was only slow costs a takeover, and that load brings
// the next. So a leader is waited for about as long as its replacement would take, which at worst doubles the delay.
func (c *Core) weighStates() {
	c.leeway = max(min(ticks(c.stateBytes()/(takenOverPerSecond/int(second))), maxPatience), minPatience) - minPatience
}

// hears reports whether a server has spoken lately, which shows only that it is running.
func (c *Core) hears(id ServerID) bool {
	if id == c.self.ID {
		return true
	}
	p := c.peer(id)
	return p.connected && c.now-p.heard < c.patienceWith(p)
}

func (c *Core) heardLately() []ServerID {
	ids := []ServerID{c.self.ID}
	for _, p := range c.peers {
		if c.hears(p.id) {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// reachable reports whether messages pass both ways. A server that is heard but deaf is no help to any group.
func (c *Core) reachable(id ServerID) bool {
	return id == c.self.ID || (c.hears(id) && slices.Contains(c.peer(id).beacon.Hears, c.self.ID))
}

// reachesMajority reports whether this server has its own links to a majority. Leaders
// should, so that any two have a server between them, and can send snapshots to most.
func (c *Core) reachesMajority() bool {
	voters, reached := c.rosterGroup().configuration.Voters, 0
	for _, id := range voters {
		if c.linked(id) {
			reached++
		}
	}
	return reached >= Majority(len(voters))
}

// ready reports whether a server is reachable, through its gate, and able to store entries.
func (c *Core) ready(id ServerID) bool {
	if id == c.self.ID {
		return c.open() && !c.hung(id)
	}
	return c.reachable(id) && !c.peer(id).beacon.Gated && !c.hung(id)
}

// fit reports whether a server is a good choice of leader.
func (c *Core) fit(id ServerID) bool { return c.eligible(id) && !c.slow(id) && !c.behind(id) }

// eligible reports whether nothing counts against a server as a leader but what load can cause. A peer must say that it is fit.
func (c *Core) eligible(id ServerID) bool {
	if member := c.roster.byID(id); member == nil || member.Stage != Voting || member.Draining || !c.ready(id) || c.slowDisk(id) {
		return false
	}
	if id != c.self.ID {
		return c.peer(id).beacon.Fit
	}
	return !c.unwilling && !c.leaving && c.reachesMajority()
}
