package core

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"northmere.example/rebound/internal/cluster/replica/store"
)

// gate keeps a server from breaking promises that its disk has forgotten.
//
// Raft is safe only if a server remembers every vote it cast and every entry
// it acknowledged. A disk that was restored from a copy, or that lost its tail,
// has forgotten some, and cannot tell. So after every start a server is silent
// in a group until it has a floor: a term and a log position that are at least
// as high as anything it can have promised. It takes one from the word of its
// peers, given after this start, in either of two ways.
//
//  1. From a leader, if that leader and enough other open voters to make a
//     majority are in no later term. That majority meets every majority that
//     this server was ever part of in some other server, so no later leader has
//     been elected; and the leader's log holds all that can be committed so far.
//  2. From all other voters, taking the highest term and log among them. Only a
//     minority of disks may forget, so some voter still has each committed entry.
//
// With a floor the server follows leaders, but votes only in later terms and
// for logs that reach the floor. Once its own stored log does, the gate is
// open: it may campaign, confirm reads, and count in way 1 for others.
//
// One promise escapes both ways: a vote in an election that is still going on.
// See collectVote. models/gate.pml checks the whole argument.
type gate struct {
	floor *floor // nil until known
	open  bool
}

type floor struct {
	term uint64
	log  store.Position
}

// screen returns a message as Raft may see it, or nil.
func (t *gate) screen(m *pb.Message) *pb.Message {
	if t.floor == nil {
		return nil
	}
	switch m.GetType() {
	case pb.MsgVote, pb.MsgPreVote:
		candidate := store.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
		if (m.GetType() == pb.MsgVote && m.GetTerm() <= t.floor.term) || (!t.open && candidate.Compare(t.floor.log) < 0) {
			return nil
		}
	case pb.MsgTimeoutNow:
		if !t.open {
			return nil
		}
	case pb.MsgHeartbeat:
		if !t.open { // its commit index may rest on what an earlier run acknowledged
			return &pb.Message{Type: m.Type, From: m.From, To: m.To, Term: m.Term, Context: m.Context}
		}
	}
	return m
}

// open reports whether the gate is open in every group.
func (c *Core) open() bool {
	return !slices.ContainsFunc(c.groups, func(g *group) bool { return !g.gate.open })
}

// replaying reports whether a gated group has yet to learn its own latest configuration.
func (g *group) replaying() bool { return g.gate.floor == nil && g.handed.Index < g.commit }

func (g *group) standing() Standing {
	return Standing{Term: g.term, Last: g.last, Configuration: g.configuration, Open: g.gate.open, Leading: g.leadership != nil}
}

func (c *Core) giveWord(to *peer) {
	if slices.ContainsFunc(c.groups, (*group).replaying) {
		return
	}
	word := &Word{For: to.incarnation}
	for _, g := range c.groups {
		word.Groups = append(word.Groups, g.standing())
	}
	for _, p := range c.peers {
		if c.replaced(p) {
			word.Replaced = append(word.Replaced, p.id)
		}
		if c.roster.givenUp(p.id) {
			word.GivenUp = append(word.GivenUp, p.id)
		}
	}
	c.envelope(to, 0).Word = word
}

func (c *Core) hearWord(from *peer, word *Word) {
	if word.For == c.self.Incarnation && len(word.Groups) == len(c.groups) {
		from.word = word
	}
}

// Emptied reports that a server with an empty disk is asking to join. That is
// the word of any member that had its name: it holds nothing any more.
func (c *Core) Emptied(joiner Member) {
	for _, m := range c.roster.Members {
		if m.Name == joiner.Name && m.Token != joiner.Token && !c.hears(m.ID) {
			c.peer(m.ID).emptied = true
		}
	}
}

// considerGate looks for a floor. It goes on looking until the gate opens,
// because the only log that reached an earlier floor may have been lost since.
func (g *group) considerGate() {
	// A disk that knows of no other server may predate them, so they get a moment to call.
	alone := len(g.configuration.Voters) == 1 && g.core.now < minPatience
	if g.gate.open || g.audit.astray || g.replaying() || alone {
		return
	}
	if f, ok := g.floorFromLeader(); ok {
		// A majority once voted in the term of the last entry here. If one is now in an earlier term, it was forced to go on without that.
		if g.gate.floor == nil && f.term < g.last.Term {
			g.core.forked = true
			return
		}
		g.setFloor(f)
	}
	if v := g.canvass(); v.quorate && len(v.missing) == 0 {
		g.setFloor(v.floor())
	}
}

func (g *group) floorFromLeader() (best floor, found bool) {
	for _, p := range g.core.peers {
		if p.word == nil || !p.word.Groups[g.id].Leading {
			continue
		}
		leader := p.word.Groups[g.id]
		backers := 0
		for _, voter := range g.core.peers {
			if voter.word != nil && voter.word.Groups[g.id].Open && voter.word.Groups[g.id].Term <= leader.Term &&
				slices.Contains(leader.Configuration.Voters, voter.id) {
				backers++
			}
		}
		if backers >= Majority(len(leader.Configuration.Voters)) && leader.Term > best.term {
			best, found = floor{term: leader.Term, log: leader.Last}, true
		}
	}
	return best, found
}

// canvass is what a gated server has heard of one group, its own standing included.
type canvass struct {
	standings map[ServerID]Standing
	// voters are those of the newest configuration heard of. Of them, missing
	// have yet to speak, and the rest have either spoken or vanished.
	voters, missing []ServerID
	// quorate means that a majority has spoken. Without one, the configuration
	// may be an old disk's, and its voters gone only because they were replaced.
	quorate bool
}

func (g *group) canvass() canvass {
	c, newest := g.core, g.configuration
	standings := map[ServerID]Standing{c.self.ID: g.standing()}
	for _, p := range c.peers {
		if p.word != nil && !c.vanished(p.id) {
			s := p.word.Groups[g.id]
			standings[p.id] = s
			if s.Configuration.Index > newest.Index {
				newest = s.Configuration
			}
		}
	}
	silent := slices.DeleteFunc(slices.Clone(newest.Voters), func(id ServerID) bool {
		_, spoke := standings[id]
		return spoke
	})
	quorate := len(newest.Voters)-len(silent) >= Majority(len(newest.Voters))
	missing := slices.DeleteFunc(silent, c.vanished)
	// Any other leaver is waited for: its acknowledgements count until it is out, so it may hold the only copy.
	if len(missing) == 1 && c.givenUp(missing[0]) {
		missing = nil
	}
	return canvass{standings: standings, voters: newest.Voters, quorate: quorate, missing: missing}
}

// floor returns the highest term heard of, and the highest log of a voter. A
// learner's may be higher still, but could never win an election.
func (v *canvass) floor() (f floor) {
	for id, s := range v.standings {
		f.term = max(f.term, s.Term)
		if slices.Contains(v.voters, id) && s.Last.Compare(f.log) > 0 {
			f.log = s.Last
		}
	}
	return f
}

// replaced reports whether a peer's name now belongs to an empty disk, or to a server that joined later.
// An address shows nothing of the kind: one server may have moved there, and the other elsewhere.
func (c *Core) replaced(old *peer) bool {
	name := old.name
	if m := c.roster.byID(old.id); m != nil {
		name = m.Name
	}
	if name == "" || c.hears(old.id) {
		return false
	}
	return old.emptied ||
		slices.ContainsFunc(c.peers, func(p *peer) bool { return p.id > old.id && p.name == name }) ||
		slices.ContainsFunc(c.roster.Members, func(m Member) bool { return m.ID > old.id && m.Name == name })
}

// givenUp reports whether a server is GivenUp, as far as this one or its peers know.
func (c *Core) givenUp(id ServerID) bool {
	return c.roster.givenUp(id) || slices.ContainsFunc(c.peers, func(p *peer) bool { return p.word != nil && slices.Contains(p.word.GivenUp, id) })
}

// awaited returns the servers that hold this one's gate shut: those that have yet
// to speak, or else those that have fallen silent, perhaps with the log that it must reach.
func (c *Core) awaited() (ids []ServerID) {
	for _, g := range c.groups {
		if g.gate.open || g.leader != 0 {
			continue
		}
		v := g.canvass()
		if len(v.missing) == 0 {
			v.missing = slices.DeleteFunc(slices.Clone(v.voters), func(id ServerID) bool { return c.vanished(id) || c.hears(id) })
		}
		ids = append(ids, v.missing...)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// vanished reports whether a server can have nothing to say, as far as this one or its peers know.
func (c *Core) vanished(id ServerID) bool {
	return c.roster.Removed(id) || slices.ContainsFunc(c.peers, func(p *peer) bool {
		return (p.id == id && c.replaced(p)) || (p.word != nil && slices.Contains(p.word.Replaced, id))
	})
}

// setFloor adopts a floor. Any one is enough, so a later one only ever lowers the log to reach.
func (g *group) setFloor(f floor) {
	if old := g.gate.floor; old != nil {
		old.log = slices.MinFunc([]store.Position{old.log, f.log}, store.Position.Compare)
	} else {
		g.gate.floor = &f
		g.raiseFloor(f.term)
	}
	g.tryOpening()
}

func (g *group) raiseFloor(term uint64) {
	g.gate.floor.term = term
	g.restartElection(false)
	g.enterTerm(term)
}

func (g *group) enterTerm(term uint64) {
	// Raft adopts the term of any message. This one has no other effect.
	g.step(&pb.Message{Type: pb.MsgStorageAppendResp.Enum(), From: new(raft.LocalAppendThread), Term: new(term)})
}

func (g *group) tryOpening() {
	if t := &g.gate; !t.open && !g.audit.astray && t.floor != nil && g.durable.Compare(t.floor.log) >= 0 {
		t.open = true
		g.core.effects.Changed = true
	}
}

// standIn is a voter that never answers. See forgetProgress.
const standIn ServerID = 1 << 62

// forgetProgress makes a leader find out afresh what a restarted follower
// holds. Raft never lowers that figure within a term, but does start it from
// zero for a server that is added. So the follower is taken out and put back,
// on this leader alone and within one input. A stand-in keeps its seat, so
// that the majority needed to commit is never smaller on the way.
func (g *group) forgetProgress(id ServerID) {
	add := pb.ConfChangeAddNode
	switch {
	case g.leadership == nil:
		return
	case slices.Contains(g.configuration.Learners, id):
		add = pb.ConfChangeAddLearnerNode
	case !slices.Contains(g.configuration.Voters, id):
		return
	}
	g.node.ApplyConfChange(confChange(pb.ConfChangeAddNode, standIn))
	g.node.ApplyConfChange(confChange(pb.ConfChangeRemoveNode, id))
	g.node.ApplyConfChange(confChange(add, id))
	g.node.ApplyConfChange(confChange(pb.ConfChangeRemoveNode, standIn))
	g.advance()
}

// ForceGate takes a floor from the servers that it hears now, and returns
// the voters that it went without. If a disk among those present has forgotten
// an acknowledged change that only the absent ones hold, that change is lost.
// Every server of one forcing should be given the same time for it.
func (c *Core) ForceGate(at time.Time) (missing []ServerID, err error) {
	for _, p := range c.peers {
		if !c.hears(p.id) {
			p.word = nil
		}
	}
	gated := slices.DeleteFunc(slices.Clone(c.groups), func(g *group) bool { return g.gate.open || g.audit.astray })
	for _, g := range gated {
		if g.replaying() || !g.canvass().quorate {
			return nil, errors.New("fewer than a majority of the servers have answered, so no leader could be elected; start more of them, or restore a backup")
		}
	}
	for _, g := range gated {
		v := g.canvass()
		f, old := v.floor(), g.gate.floor
		// A floor that was taken from a missing server's word is given up like one that it might have given.
		if missing = append(missing, v.missing...); len(v.missing) > 0 && (old == nil || f.log.Compare(old.log) < 0) {
			if f.term = c.leap(f.term, at); old != nil {
				g.raiseFloor(f.term)
			}
		}
		g.setFloor(f)
	}
	slices.Sort(missing)
	return slices.Compact(missing), nil
}

// Majority returns the fewest of so many voters that can commit or elect.
func Majority(voters int) int { return voters/2 + 1 }
