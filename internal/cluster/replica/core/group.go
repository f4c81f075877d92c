package core

import (
	"fmt"
	"io"
	"log"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"northmere.example/rebound/internal/cluster/replica/store"
)

// The core logs what matters itself. Raft's own logger still panics on a broken invariant.
var quietRaft = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// group is this server's replica of one Raft group.
type group struct {
	core *Core
	id   GroupID
	node *raft.RawNode
	// log mirrors the stored log, so that Raft never waits for a read.
	log *raft.MemoryStorage

	term, commit uint64
	role         raft.StateType
	leader       ServerID
	// last is the end of the log, and durable the end of its stored part.
	last, durable store.Position
	// handed is the last entry given to the applier, and configuration the one in force there.
	handed        store.Position
	configuration store.Configuration
	applied       uint64
	weight        int // as the state machine last gave it
	checkpoint    store.Position
	// base is the index that the stored log follows, once the writes that are under way have ended.
	base uint64
	// saved is the checkpoint on disk, and unconfirmed the later ones that wait for an audit, oldest first.
	saved       store.Checkpoint
	unconfirmed []*store.Checkpoint
	// unconfirmedBytes is the size of the log that is kept while they wait.
	unconfirmedBytes int
	// incoming is the checkpoint of the snapshot being offered to Raft.
	incoming  *store.Checkpoint
	shipments int
	// spared counts the latest checkpoints, confirmed or not, at which some follower was behind the one before.
	spared int
	// sparedBytes is the size of the log that is kept only for such followers.
	sparedBytes int

	gate       gate
	election   election
	leadership *leadership // nil unless role is leader
	reads      []read
	postponed  postponement
	audit      audit
}

func newGroup(c *Core, id GroupID, saved *store.Saved) (*group, error) {
	g := &group{
		core: c, id: id, log: raft.NewMemoryStorage(),
		term: saved.Hard.Term, commit: saved.Hard.Commit,
		last: saved.Last(), durable: saved.Last(),
		handed: saved.Checkpoint.Position, checkpoint: saved.Checkpoint.Position,
		configuration: saved.Checkpoint.Configuration, saved: saved.Checkpoint,
		base: saved.Base.Index, audit: audit{digests: map[ServerID]Digest{}},
	}
	must(g.log.ApplySnapshot(snapshotAt(saved.Base, g.configuration)))
	must(g.log.Append(saved.Entries))
	must(g.log.SetHardState(&pb.HardState{Term: new(g.term), Vote: new(saved.Hard.Vote), Commit: new(g.commit)}))
	if saved.Checkpoint.Index > 0 {
		g.queue(Task{restore: &saved.Checkpoint})
	}
	var err error
	g.node, err = raft.NewRawNode(&raft.Config{
		ID:      c.self.ID,
		Storage: raftStorage{MemoryStorage: g.log, group: g},
		Applied: saved.Checkpoint.Index,
		Logger:  quietRaft,
		// Only leaders are ticked, once for each beacon, so ElectionTick is just how long one goes on without a majority.
		ElectionTick:              int(maxPatience / beaconEvery),
		HeartbeatTick:             1,
		CheckQuorum:               true,
		PreVote:                   true,
		AsyncStorageWrites:        true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		MaxSizePerMsg:             1 << 20,
		MaxInflightMsgs:           256,
		MaxInflightBytes:          8 << 20,
		MaxCommittedSizePerReady:  c.applyingBytes,
	})
	return g, err
}

// must guards calls that fail only if this package has a bug.
func must(err error) {
	if err != nil {
		panic(fmt.Errorf("replica: broken invariant: %w", err))
	}
}

func (g *group) tick() {
	g.considerGate()
	if g.leadership == nil {
		g.tickElection()
	} else if g.core.beaconDue() { // all groups' heartbeats share the beacon's envelope
		g.node.Tick()
	}
	g.advance()
	g.tickLeadership()
	g.tickReads()
}

// unsettled reports whether the group's leader is missing, handing over, or overdue with a heartbeat.
func (g *group) unsettled() bool {
	if l := g.leadership; l != nil {
		return l.successor != 0 || len(l.held) > 0
	}
	return g.leader == 0 || !g.gate.open || !g.core.hears(g.leader) || g.core.now-g.election.heard > beaconEvery
}

// receive takes a peer's message, unless the gate or the election holds it back.
func (g *group) receive(from *peer, m *pb.Message) {
	if m = g.gate.screen(m); m == nil || g.disregards(from.id) || !g.sharesHistory(m) {
		return
	}
	switch m.GetType() {
	case pb.MsgVoteResp:
		if !m.GetReject() {
			g.collectVote(from, m)
			return
		}
	case pb.MsgPreVote:
		if g.leader != 0 {
			g.election.petition = m
		}
	case pb.MsgApp:
		if g.core.hung(g.core.self.ID) {
			return // each answer would wait for the disk, in memory
		}
	case pb.MsgTimeoutNow:
		if m.GetTerm() == g.term {
			g.election.invitedBy, g.election.invitedTo = from.id, g.term+1
		}
	case pb.MsgReadIndex:
		if !g.established() {
			return
		}
	}
	g.step(m)
	if m.GetType() == pb.MsgAppResp {
		g.continueHandOver()
	}
	if from.id == g.leader && m.GetTerm() == g.term {
		g.election.heard, g.election.petition = g.core.now, nil
	}
}

func (g *group) step(m *pb.Message) {
	// Raft's only complaint here is of a response from a server that has left the group.
	_ = g.node.Step(m)
	g.advance()
}

// advance turns all that Raft has ready into effects. It runs after every
// input, so the fields of g always agree with Raft's own.
func (g *group) advance() {
	for g.node.HasReady() {
		ready := g.node.Ready()
		g.observe(&ready)
		for _, m := range ready.Messages {
			switch kind := m.GetType(); {
			case kind == pb.MsgStorageAppend:
				g.queueWrite(m, ready.MustSync)
			case kind == pb.MsgStorageApply:
				g.handOver(m)
			case m.GetTo() == standIn:
			case (kind == pb.MsgHeartbeat || kind == pb.MsgApp) && (g.deaf() || g.outdone()):
			case kind == pb.MsgSnap:
				g.ship(m)
			default:
				g.core.send(g.id, g.lighten(m))
			}
		}
		g.confirmReads(ready.ReadStates)
	}
	g.review()
}

// observe follows changes of term, role and leader.
func (g *group) observe(ready *raft.Ready) {
	term, leader := g.term, g.leader
	if ready.HardState != nil {
		g.term, g.commit = ready.GetTerm(), ready.GetCommit()
	}
	if ready.SoftState != nil {
		g.role, g.leader = ready.RaftState, ready.Lead
	}
	if g.term == term && g.leader == leader {
		return
	}
	g.core.effects.Changed = true
	g.restartElection(g.term != term && g.leader == 0)
	g.endLeadership()
	if g.role == raft.StateLeader {
		g.leadership = &leadership{since: g.core.now, inherited: g.last.Index, informedAt: g.lastPressing()}
	}
	g.resendReads()
}

func (g *group) queueWrite(m *pb.Message, sync bool) {
	change := store.Change{Group: g.id}
	if m.GetSnapshot() != nil {
		change, sync = g.adoptIncoming(), true
	}
	if change.Entries = m.GetEntries(); len(change.Entries) > 0 {
		if first := change.Entries[0].GetIndex(); first <= g.last.Index {
			change.CutFrom = first
		}
		g.last = store.PositionOf(change.Entries[len(change.Entries)-1])
	}
	if m.Term != nil {
		change.Hard = &store.HardState{Term: m.GetTerm(), Vote: m.GetVote(), Commit: m.GetCommit()}
	}
	write := &g.core.queued
	if change.Hard != nil || change.Checkpoint != nil || len(change.Entries) > 0 {
		write.Changes = append(write.Changes, change)
	}
	write.Sync = write.Sync || sync
	for _, response := range m.GetResponses() {
		// A pre-vote promises nothing. Held for a slow disk, it would leave together with this server's own, and both would stand.
		if response.GetType() == pb.MsgPreVoteResp && !response.GetReject() && response.GetTo() != g.core.self.ID && !g.core.hung(g.core.self.ID) {
			g.core.send(g.id, response)
			continue
		}
		write.responses = append(write.responses, Message{Group: g.id, Raft: response})
	}
}

// stored brings the mirror of the log up to date with a finished write.
func (g *group) stored(change *store.Change) {
	switch {
	case change.Checkpoint != nil && change.CutFrom != 0:
		must(g.log.ApplySnapshot(snapshotAt(change.Checkpoint.Position, change.Checkpoint.Configuration)))
		g.durable = change.Checkpoint.Position
		g.restore(change.Checkpoint)
	case change.Checkpoint != nil && change.Checkpoint == g.audit.staged:
		g.reload(change.Checkpoint)
	case change.Base != nil:
		if first, _ := g.log.FirstIndex(); change.Base.Index >= first {
			must(g.log.Compact(change.Base.Index))
		}
	}
	if change.Checkpoint != nil {
		g.discard(g.saved.State)
		g.saved = *change.Checkpoint
	}
	if n := len(change.Entries); n > 0 {
		must(g.log.Append(change.Entries))
		g.durable = store.PositionOf(change.Entries[n-1])
	}
	g.tryOpening()
}

// handOver gives committed entries to the applier.
func (g *group) handOver(m *pb.Message) {
	entries, mayWait, plain := m.GetEntries(), true, true
	for _, e := range entries {
		if e.GetType() == pb.EntryConfChange {
			g.reconfigure(e)
			plain = false
		}
		mayWait = mayWait && g.mayWait(e)
	}
	task := Task{MayWait: plain && g.unneeded(), entries: entries, configuration: g.configuration, responses: m.GetResponses(), audit: g.auditAmong(entries)}
	g.handed = store.PositionOf(entries[len(entries)-1])
	if l := g.leadership; l != nil {
		task.proposals = l.takeThrough(g.handed.Index)
		if !l.established && g.handed.Term == g.term {
			l.established, task.lead = true, g.term
			g.resendReads()
		}
	}
	g.postponed.tasks = append(g.postponed.tasks, task)
	if !mayWait {
		g.catchUp()
	}
	g.releaseReads()
}
