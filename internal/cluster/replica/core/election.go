package core

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// turn is how long each server in line has to win before the next one stands.
	turn = 3
	// maxBackOff caps the doublings of the wait for an election under way.
	maxBackOff = 4
)

// election is a group's timer and ballot box.
//
// Raft's own timer is not used. It picks a winner at random from a source that
// cannot be seeded, so votes split and leaders bunch up. Here the survivors
// stand in a line that they all work out alike and that differs by group.
type election struct {
	// heard is when the leader last spoke in this group.
	heard ticks
	// incumbent is the latest leader known. Whoever is looking for the next has given up on it.
	incumbent ServerID
	// due is when to stand next, if there is no leader by then.
	due ticks
	// rounds counts the terms that have begun since there was a leader.
	rounds int
	// excused is how long the timer has stood still in this round, for the sake of disks.
	excused ticks
	votes   []heldVote
	// petition is the latest pre-vote that Raft has ignored because of a leader that has not spoken since.
	petition *pb.Message
	// invitedBy is the last leader that told this server to stand, and invitedTo the term that it meant.
	invitedBy ServerID
	invitedTo uint64
}

type heldVote struct {
	from        ServerID
	incarnation uint64
	message     *pb.Message
	checked     bool
}

// restartElection resets the timer. If a vote is under way it waits for that,
// and longer each time, since votes wait for disks that may be slow.
func (g *group) restartElection(underWay bool) {
	e := &g.election
	e.heard, e.votes, e.incumbent = g.core.now, nil, cmp.Or(g.leader, e.incumbent)
	e.due, e.petition, e.excused = g.core.now+turn*g.placeInLine(), nil, 0
	if underWay {
		e.due += minPatience << min(e.rounds, maxBackOff)
		// The others have left a former leader out of their line, and one of them has its place. After
		// a split vote their lines may differ in any way, so chance must keep them from standing together again.
		if e.incumbent == g.core.self.ID {
			e.due += turn * ticks(len(g.configuration.Voters))
		}
		if e.rounds > 0 {
			e.due += ticks(g.core.random.IntN(2 * turn))
		}
		e.rounds++
	} else if g.leader != 0 {
		e.rounds = 0
	}
}

// placeInLine returns how many servers should stand before this one. Servers
// that would rather not lead stand after all the others.
func (g *group) placeInLine() ticks {
	c, voters := g.core, g.configuration.Voters
	// A dead leader may still count as reachable, if it last spoke in another group.
	lost := func(id ServerID) bool { return id != c.self.ID && (id == g.election.incumbent || !c.reachable(id)) }
	line := slices.DeleteFunc(slices.Clone(voters), lost)
	at := slices.Index(line, c.self.ID)
	if at < 0 {
		return 0
	}
	first := int(g.id)
	if len(line) < len(voters) {
		first /= len(voters) // a lost server's groups are len(voters) apart
	}
	place := (at + len(line) - first%len(line)) % len(line)
	if c.open() && !c.fit(c.self.ID) {
		place += len(line)
	}
	return ticks(place)
}

// heir reports whether the leader has missed two heartbeats, and this server would be the first to stand.
func (g *group) heir() bool {
	return g.core.now-g.election.heard > 2*beaconEvery && g.placeInLine() == 0
}

func (g *group) tickElection() {
	c, e := g.core, &g.election
	if g.leader != 0 {
		if p := c.peer(g.leader); !p.connected || c.now-e.heard >= c.patienceWith(p) {
			g.forgetLeader()
		}
	}
	if g.leader == 0 && e.excused < 2*hangLimit && g.votesAwaitDisk() { // a vote waits for the write that is out, and then for its own
		e.due, e.excused = e.due+1, e.excused+1
	}
	if g.leader != 0 || c.now < e.due || !g.gate.open || g.outdone() || !slices.Contains(g.configuration.Voters, c.self.ID) {
		return
	}
	// This is a pre-vote, which disturbs nobody and can be repeated freely.
	e.due, e.votes = c.now+turn+ticks(c.random.IntN(2*turn)), nil
	must(g.node.Campaign())
}

// votesAwaitDisk reports whether this server's vote has yet to be stored, or it stands and cannot win without a slow disk.
// Standing again would only throw those votes away.
func (g *group) votesAwaitDisk() bool {
	c := g.core
	vote := func(m Message) bool {
		return m.Group == g.id && m.Raft.GetType() == pb.MsgVoteResp && m.Raft.GetTerm() == g.term && !m.Raft.GetReject()
	}
	if slices.ContainsFunc(c.queued.responses, vote) || c.writing != nil && slices.ContainsFunc(c.writing.responses, vote) {
		return true
	}
	if g.role != raft.StateCandidate {
		return false
	}
	prompt, slow, needed := 0, 0, Majority(len(g.configuration.Voters))
	for _, id := range g.configuration.Voters {
		switch {
		case !c.ready(id):
		case id != c.self.ID && c.slowDisk(id):
			slow++
		default:
			prompt++
		}
	}
	return prompt < needed && prompt+slow >= needed
}

// forgetLeader gives up on the leader. Servers do that at different moments, so one that
// was quicker gets its answer now, as if its request had been delayed, and a turn in which to win.
func (g *group) forgetLeader() {
	petition := g.election.petition
	must(g.node.ForgetLeader())
	g.advance()
	if petition != nil {
		g.election.due += turn
		g.step(petition)
	}
}

// collectVote holds votes back until they make a majority, and then checks
// that no voter has restarted since it voted.
//
// Otherwise a voter could vote, lose its disk's tail, and pass its gate on the
// word of servers that have yet to hear of this election. It would go on
// helping the old leader to commit while its forgotten vote elects a new one.
// After the check, the whole majority is known to have been in the new term
// before any of it restarted, so every later gate hears of that term.
func (g *group) collectVote(from *peer, m *pb.Message) {
	e := &g.election
	needed := Majority(len(g.configuration.Voters)) - 1
	if g.role != raft.StateCandidate || m.GetTerm() != g.term || len(e.votes) >= needed ||
		!slices.Contains(g.configuration.Voters, from.id) ||
		slices.ContainsFunc(e.votes, func(v heldVote) bool { return v.from == from.id }) {
		return
	}
	e.votes = append(e.votes, heldVote{from: from.id, incarnation: from.incarnation, message: m})
	if len(e.votes) == needed {
		for _, vote := range e.votes {
			g.sendCheck(g.core.peer(vote.from), VoteCheck{Group: g.id, Term: g.term})
		}
	}
}

func (g *group) sendCheck(to *peer, check VoteCheck) {
	envelope := g.core.envelope(to, 0)
	envelope.Checks = append(envelope.Checks, check)
}

func (g *group) receiveCheck(from *peer, check VoteCheck) {
	if !check.Echo {
		check.Echo = true
		g.sendCheck(from, check)
		return
	}
	votes := g.election.votes
	for i := range votes {
		if v := &votes[i]; check.Term == g.term && v.from == from.id && v.incarnation == from.incarnation {
			v.checked = true
		}
	}
	if slices.ContainsFunc(votes, func(v heldVote) bool { return !v.checked }) {
		return
	}
	for _, vote := range votes {
		g.step(vote.message)
	}
}

func (g *group) handedBy() ServerID {
	if g.election.invitedTo != g.term {
		return 0
	}
	return g.election.invitedBy
}
