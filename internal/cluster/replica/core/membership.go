package core

import (
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica/store"
)

// Found returns the first contents of a founder's disk. checkpoints has one
// element for each of the host's groups, empty or else staged from a backup.
// All founders must pass the same members and states.
func Found(founders []Member, checkpoints []*store.Checkpoint) []store.Change {
	roster := Roster{Members: slices.Clone(founders), LastID: ServerID(len(founders))}
	configuration := store.Configuration{Index: 1}
	for i := range roster.Members {
		m := &roster.Members[i]
		m.ID, m.Stage = ServerID(i+1), Voting
		configuration.Voters = append(configuration.Voters, m.ID)
	}
	var changes []store.Change
	seed := wire.Append(nil, &roster)
	for id, k := range append(slices.Clone(checkpoints), &store.Checkpoint{State: store.SeedState(seed)}) {
		// A restored group carries on from its old position, so that terms and indexes never go back.
		k.Term, k.Index, k.Configuration = max(k.Term, 1), max(k.Index, 1), configuration
		change := store.Install(GroupID(id), k)
		change.Hard = &store.HardState{Term: k.Term, Commit: k.Index}
		changes = append(changes, change)
	}
	changes[len(checkpoints)].Seed = seed
	return changes
}

// FoundingTerms returns the Identity.FoundingTerms that goes with what Found returned.
func FoundingTerms(changes []store.Change) (sum uint64) {
	for _, change := range changes {
		sum += change.Hard.Term
	}
	return sum
}

// IdentityFor returns what a member that has just joined should store.
func (c *Core) IdentityFor(joiner Member) store.Identity {
	identity := store.Identity{Cluster: c.self.Cluster, Server: joiner.ID, Name: joiner.Name, Groups: len(c.groups) - 1}
	identity.Contacts = append(identity.Contacts, store.Contact{Server: c.self.ID, Address: c.address})
	for _, p := range c.peers {
		if p.id < joiner.ID && p.address != joiner.Address {
			identity.Contacts = append(identity.Contacts, store.Contact{Server: p.id, Address: p.address})
		}
	}
	return identity
}

func (c *Core) rosterGroup() *group { return c.groups[len(c.groups)-1] }

func (c *Core) setRoster(roster Roster) {
	earlier := c.roster
	c.roster, c.effects.Changed = roster, true
	c.peers = slices.DeleteFunc(c.peers, func(p *peer) bool { return roster.Removed(p.id) })
	for _, m := range roster.Members {
		if m.ID == c.self.ID {
			continue
		}
		// A beacon's address wins, so that a server can move with its disk.
		if p := c.peer(m.ID); p.address == "" || p.incarnation == 0 && earlier.byID(m.ID) != nil && earlier.byID(m.ID).Address != m.Address {
			p.address = m.Address
		}
	}
	c.leaving = c.leaving || roster.unwanted(c.self.ID)
	c.dismissed = c.dismissed || roster.Removed(c.self.ID)
}

// Amend proposes a change to the roster, which this server must lead.
func (c *Core) Amend(a Amendment, done func(Member, error)) {
	g := c.rosterGroup()
	finish := func(result any, err error) {
		if refusal, refused := result.(error); refused {
			err = refusal
		}
		member, _ := result.(Member)
		done(member, err)
	}
	if a.Succeeds = a.Action == Join; a.Succeeds && ForcedSince(0, g.term) {
		a.After = ServerID(ForcedAt(g.term).Sub(HistoryBegins) / time.Second)
	}
	a.Member.GivenUp = a.Action == Remove && g.established() && c.roster.byID(a.Member.ID) != nil && c.dispensable(a.Member.ID)
	if g.established() {
		if err := c.vet(a); err != nil {
			g.refuse(finish, err)
			return
		}
	}
	c.Propose(g.id, 0, wire.Append(nil, &a), finish)
}

// nameOf returns a server as an operator knows it.
func (r *Roster) nameOf(id ServerID) string {
	if m := r.byID(id); m != nil {
		return "server " + m.Name
	}
	return "a server that has left"
}

// vet refuses changes that are well formed but would hurt the running cluster.
func (c *Core) vet(a Amendment) error {
	if a.Action == Remove && !c.roster.unwanted(a.Member.ID) {
		return c.vetRemoval(a.Member.ID)
	}
	for _, m := range c.roster.Members {
		if a.Action == Join && m.Name == a.Member.Name && m.Token != a.Member.Token && m.Stage != Leaving && c.hears(m.ID) {
			return fmt.Errorf("a server named %s is still running; stop it, or choose another name", m.Name)
		}
	}
	return nil
}

// vetRemoval counts on no server that is leaving, or whose removal is still on its way through the log.
func (c *Core) vetRemoval(id ServerID) error {
	g := c.rosterGroup()
	l := g.leadership
	if g.applied == g.last.Index && len(l.held) == 0 {
		l.removals = nil
	} else if g.applied < l.inherited {
		return ErrBusy
	}
	leaving := func(other ServerID) bool {
		return other != id && (c.roster.unwanted(other) || slices.Contains(l.removals, other))
	}
	if !c.canSpare(slices.DeleteFunc(slices.Clone(g.configuration.Voters), leaving), id, c.sound) {
		return fmt.Errorf("without %s too few servers would be running to form a majority; restart or remove the ones that are down first", c.roster.nameOf(id))
	}
	if !slices.Contains(l.removals, id) {
		l.removals = append(l.removals, id)
	}
	return nil
}

// canSpare reports whether some voters would have a working majority without one of them.
func (c *Core) canSpare(all []ServerID, leaver ServerID, works func(ServerID) bool) bool {
	if !c.hears(leaver) || c.displaced(leaver) {
		return true // it is no help now, and without it the majority is no larger
	}
	voters, working := 0, 0
	for _, id := range all {
		if id != leaver {
			voters++
			if works(id) {
				working++
			}
		}
	}
	return voters == len(all) || working >= Majority(voters)
}

// displaced reports whether a later server speaks from a member's address. The member is then gone, however lately it was heard.
func (c *Core) displaced(id ServerID) bool {
	old := c.roster.byID(id)
	return old != nil && slices.ContainsFunc(c.roster.Members, func(m Member) bool {
		return m.ID > id && c.hears(m.ID) && c.addressOf(m.ID) == c.addressOf(id)
	})
}

// reconcile takes each group that this server leads one step toward the
// roster, and has the roster record the changes that every group has made.
func (c *Core) reconcile() {
	for _, g := range c.groups {
		l := g.leadership
		if !g.established() || l.successor != 0 || g.applied < l.reconfiguring {
			continue
		}
		if change := g.nextChange(); change != nil {
			must(g.node.ProposeConfChange(change))
			g.advance()
			l.reconfiguring = g.last.Index
		}
	}
	if g := c.rosterGroup(); !g.established() || len(g.leadership.logged)+len(g.leadership.held) > 0 {
		return
	}
	for _, m := range c.roster.Members {
		voterIn := func(g *group) bool { return slices.Contains(g.configuration.Voters, m.ID) }
		switch {
		case m.Stage == Joining && !slices.ContainsFunc(c.groups, func(g *group) bool { return !voterIn(g) }):
			c.Amend(Amendment{Action: promote, Member: m}, func(Member, error) {})
		case m.Stage == Leaving && c.outOfEveryGroup(m.ID):
			c.Amend(Amendment{Action: forget, Member: m}, func(Member, error) {})
		case c.hears(m.ID) && c.addressOf(m.ID) != m.Address:
			c.Amend(Amendment{Action: move, Member: Member{ID: m.ID, Address: c.addressOf(m.ID)}}, func(Member, error) {})
		}
	}
}

// addressOf returns where a member last said that it is.
func (c *Core) addressOf(id ServerID) string {
	if id == c.self.ID {
		return c.address
	}
	return c.peer(id).address
}

// configured returns the servers in any group, as this one knows them.
func (c *Core) configured() (ids []ServerID) {
	for _, g := range c.groups {
		ids = append(append(ids, g.configuration.Voters...), g.configuration.Learners...)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// outOfEveryGroup reports whether all working servers know that a leaver has
// been taken out. One that does not still counts it toward a majority, so
// until then the leaver must keep running.
func (c *Core) outOfEveryGroup(leaver ServerID) bool {
	return !slices.Contains(c.configured(), leaver) && !slices.ContainsFunc(c.peers, func(p *peer) bool {
		return c.reachable(p.id) && !c.hung(p.id) && !c.behind(p.id) && !c.roster.unwanted(p.id) && slices.Contains(p.beacon.Configured, leaver)
	})
}

func (g *group) has(id ServerID) bool {
	return slices.Contains(g.configuration.Voters, id) || slices.Contains(g.configuration.Learners, id)
}

// nextChange removes before it adds, because the server being replaced is
// usually dead, and a dead voter only raises the majority. A leader that is to
// leave hands the group over instead, and its successor removes it.
func (g *group) nextChange() *pb.ConfChange {
	c := g.core
	for _, id := range slices.Concat(g.configuration.Learners, g.configuration.Voters) {
		if c.roster.unwanted(id) && id != c.self.ID && c.canSpare(g.configuration.Voters, id, c.ready) {
			return confChange(pb.ConfChangeRemoveNode, id)
		}
	}
	for _, m := range c.roster.Members {
		switch {
		case m.Stage != Joining:
		case !g.has(m.ID):
			return confChange(pb.ConfChangeAddLearnerNode, m.ID)
		case slices.Contains(g.configuration.Learners, m.ID) && c.ready(m.ID) && g.keepsUp(m.ID):
			return confChange(pb.ConfChangeAddNode, m.ID)
		}
	}
	return nil
}

func (c *Core) leaderlessChanges() (changes []CommittedChange) {
	for _, g := range c.groups {
		index := g.configuration.Index
		if term, err := g.log.Term(index); err == nil && g.leader == 0 {
			changes = append(changes, CommittedChange{Group: g.id, At: store.Position{Term: term, Index: index}})
		}
	}
	return changes
}

// learnCommitted takes a peer's word that a change in this log is committed.
// In Raft only a leader says so. But if the leader is lost and only the removed
// server had heard, the rest need its vote, which it refuses to shorter logs.
func (g *group) learnCommitted(from *peer, at store.Position) {
	// While a write is out, Raft's log may differ from the mirror.
	if g.leader != 0 || g.gate.floor == nil || at.Index <= g.commit || g.last != g.durable {
		return
	}
	if term, err := g.log.Term(at.Index); err != nil || term != at.Term {
		return
	}
	// A heartbeat is the one way to raise the commit index. Its sender is then forgotten as a leader.
	_ = g.node.Step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(from.id), Term: new(g.term), Commit: new(at.Index)})
	must(g.node.ForgetLeader())
	g.advance()
}

func confChange(kind pb.ConfChangeType, id ServerID) *pb.ConfChange {
	return &pb.ConfChange{Type: kind.Enum(), NodeId: new(id)}
}

// reconfigure applies a committed change of configuration.
func (g *group) reconfigure(e *pb.Entry) {
	var change pb.ConfChange
	must(proto.Unmarshal(e.GetData(), &change))
	state := g.node.ApplyConfChange(&change)
	g.configuration = store.Configuration{Index: e.GetIndex(), Voters: state.GetVoters(), Learners: state.GetLearners()}
	g.core.effects.Changed = true
	g.core.log.Debug("group reconfigured", "group", g.id, "voters", state.GetVoters(), "learners", state.GetLearners())
}
