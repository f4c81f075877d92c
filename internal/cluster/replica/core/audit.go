package core

import (
	"hash/crc32"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"northmere.example/rebound/internal/cluster/replica/store"
)

// Raft gives every replica the same log. A fault in memory, or a rule that depends on more than
// the log, can still give one a different state.
//
// So a leader logs an empty entry now and then. Each replica takes a digest of its state there, and tells the others.
// Earlier releases pass over such an entry, so this works at every format level.

const (
	defaultAuditEvery = time.Minute
	// auditBytesPerTick spaces audits out as the states grow, so that they take the same small share of a core at any size.
	auditBytesPerTick = 200 << 10
	// recheckAfter is the longest wait for the next audit while replicas disagree. One that restarts forgets that it did.
	recheckAfter = 10 * second
	// hastening is how much sooner an audit comes while its leader has a checkpoint to confirm.
	hastening = 4
	// strayMemory is how long a server tells of a replica that it has reloaded.
	strayMemory = 3600 * second
)

// StrayMessage is what a server logs when a majority contradicts it.
const StrayMessage = "this server's state differs from that of a majority, so it answers nothing until it has reloaded; check its memory"

// Digest sums up a group's state, less the rows, after one entry.
type Digest struct {
	Group GroupID        `wire:"1"`
	At    store.Position `wire:"2"`
	Sum   uint64         `wire:"3"`
}

// audit is a group's part in all that.
type audit struct {
	// last is when this server last met an audit's entry.
	last ticks
	// digests has each server's latest, this one's included.
	digests map[ServerID]Digest
	// unequal means that some of those differ, and disputed that no majority shares one either.
	unequal, disputed bool
	disputedSince     ticks

	// astray lasts from a majority's contradicting this replica until it is reloaded. Its gate is shut meanwhile.
	astray bool
	// majority are the servers that last agreed, and staged is the image from one of them, once that is being stored.
	majority []ServerID
	staged   *store.Checkpoint
	// misfits counts the images that have not fitted this server's log.
	misfits int
	// toldUntil is the end of strayMemory.
	toldUntil ticks
}

// isAudit tells an audit's entry from the empty one that begins a term.
func isAudit(e *pb.Entry, termBefore uint64) bool {
	return e.GetType() == pb.EntryNormal && len(e.GetData()) == 0 && e.GetTerm() == termBefore
}

// auditAmong returns the index of the last audit among the next committed entries, or zero.
// Nobody waits for the digests of earlier ones, or of those that a restart replays.
func (g *group) auditAmong(entries []*pb.Entry) (index uint64) {
	term := g.handed.Term
	for _, e := range entries {
		if isAudit(e, term) && (g.gate.open || g.audit.astray) {
			index, g.audit.last = e.GetIndex(), g.core.now
		}
		term = e.GetTerm()
	}
	return index
}

// tickAudits begins only the one that has waited longest, so that they are spread out.
func (c *Core) tickAudits() {
	var next *group
	for _, g := range c.groups[:c.rosterGroup().id] {
		g.askForImage()
		if g.auditDue() && (next == nil || g.audit.last < next.audit.last) {
			next = g
		}
	}
	if next != nil {
		next.beginAudit()
	}
}

func (g *group) beginAudit() {
	g.audit.last = g.core.now
	must(g.node.Propose(nil))
	g.advance()
}

func (g *group) auditDue() bool {
	spacing := ticks(g.core.stateBytes() / auditBytesPerTick)
	wait := g.core.auditEvery + spacing
	if len(g.unconfirmed) > 0 {
		wait = spacing / hastening
	}
	if g.audit.unequal {
		wait = min(wait, recheckAfter)
	}
	return g.core.now >= g.audit.last+wait && g.established() && g.leadership.successor == 0 && !g.postponing() && !g.core.paused()
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Sum joins two checksums that processors work out much faster than a state is encoded. Nobody is forging one.
func Sum(state store.Pieces) (uint64, error) {
	var high, low uint32
	err := state(func(piece []byte) error {
		high, low = crc32.Update(high, castagnoli, piece), crc32.Update(low, crc32.IEEETable, piece)
		return nil
	})
	return uint64(high)<<32 | uint64(low), err
}

func (a *Applier) digest() (*Digest, error) {
	sum, err := Sum(a.machine.Snapshot)
	return &Digest{Group: a.group, At: a.position, Sum: sum}, err
}

func (g *group) tellDigest(d Digest) {
	for _, p := range g.core.peers {
		e := g.core.envelope(p, 0)
		e.Digests = append(e.Digests, d)
	}
	g.noteDigest(g.core.self.ID, d)
}

func (g *group) noteDigest(from ServerID, d Digest) {
	a := &g.audit
	a.digests[from] = d
	own, known := a.digests[g.core.self.ID]
	if !known || own.At != d.At {
		return
	}
	unequal := false
	for _, other := range a.digests {
		unequal = unequal || other.At == own.At && other.Sum != own.Sum
	}
	majority := g.majorityAt(own.At)
	if majority == nil && !unequal {
		return // it is too early to say
	}
	if !a.disputed {
		a.disputedSince = g.core.now
	}
	a.unequal, a.disputed = unequal, majority == nil
	switch {
	case majority == nil:
	case a.digests[majority[0]] == own:
		if g.confirmCheckpoints(own.At.Index) {
			g.hastenAudit()
		}
	default:
		a.majority = majority
		g.stray()
	}
}

// majorityAt returns the voters that share a digest of an entry, if they are a majority.
func (g *group) majorityAt(at store.Position) []ServerID {
	voters, digests := g.configuration.Voters, g.audit.digests
	for _, first := range voters {
		alike := slices.DeleteFunc(slices.Clone(voters), func(id ServerID) bool { return digests[id] != digests[first] })
		if digests[first].At == at && len(alike) >= Majority(len(voters)) {
			return alike
		}
	}
	return nil
}

// differences returns the groups in which this server has lately been astray, and those in dispute. The digest that settles one may be on its way, so a new dispute is left out.
func (c *Core) differences() (strayed, disputed []GroupID) {
	for _, g := range c.groups {
		switch a := &g.audit; {
		case a.astray || c.now < a.toldUntil:
			strayed = append(strayed, g.id)
		case a.disputed && c.now-a.disputedSince > maxPatience:
			disputed = append(disputed, g.id)
		}
	}
	return strayed, disputed
}

// stray takes the replica out of use. Its log is sound, so it goes on storing entries and voting.
func (g *group) stray() {
	if g.audit.astray {
		return
	}
	g.core.log.Error(StrayMessage, "group", g.id, "index", g.audit.digests[g.core.self.ID].At.Index)
	g.audit.astray, g.gate.open, g.core.effects.Changed = true, false, true
	g.dropUnconfirmed(len(g.unconfirmed))
	if g.role != raft.StateFollower {
		g.enterTerm(g.term + 1) // a hand-over would leave it leading meanwhile
	}
}

// askForImage asks one server at a time, and those of the majority first.
func (g *group) askForImage() {
	c, a := g.core, &g.audit
	if !a.astray || a.staged != nil {
		return
	}
	sources := slices.DeleteFunc(slices.Concat(a.majority, g.configuration.Voters), func(id ServerID) bool { return id == c.self.ID || !c.reachable(id) })
	if len(sources) > 0 {
		e := c.envelope(c.peer(sources[a.misfits%len(sources)]), 0)
		e.Reloads = append(e.Reloads, g.id)
	}
}

// sendImage answers askForImage, which is repeated all the while that the image is on its way.
// A gated server answers too, since it may be waiting for the asker to lead.
func (g *group) sendImage(to *peer) {
	if g.shipments == 0 && g.core.shipments < maxShipments && !g.audit.astray {
		g.queueShipment(SnapshotHeader{To: to.id, Reload: true}, nil)
	}
}

// takeImage makes an image the checkpoint. Unlike Raft's snapshots it leaves the log alone, since entries after
// the image may have been acknowledged. So it must lie in the part of the log that has been applied, and is still kept.
func (g *group) takeImage(from *peer, k *store.Checkpoint) bool {
	a := &g.audit
	if !a.astray || a.staged != nil {
		return false
	}
	g.learnCommitted(from, k.Position) // there may be no leader to say so
	if term, err := g.log.Term(k.Index); k.Index < max(g.base, 1) || k.Index > g.handed.Index || err != nil || term != k.Term {
		a.misfits++
		return false
	}
	a.staged, g.checkpoint = k, k.Position
	g.core.queued.Changes, g.core.queued.Sync = append(g.core.queued.Changes, store.Change{Group: g.id, Checkpoint: k}), true
	return true
}

// reload has the applier switch to that checkpoint, now that it is durable, and apply again what follows.
func (g *group) reload(k *store.Checkpoint) {
	g.queue(Task{restore: k})
	if k.Index < g.handed.Index {
		entries, err := g.log.Entries(k.Index+1, g.handed.Index+1, math.MaxUint64)
		must(err)
		g.queue(Task{entries: entries, configuration: g.configuration})
	}
	g.queue(Task{reloaded: true})
}

func (g *group) reloaded() {
	g.core.log.Warn("reloaded a group's state from another server", "group", g.id)
	a := &g.audit
	a.astray, a.staged, a.misfits, a.toldUntil = false, nil, 0, g.core.now+strayMemory
	delete(a.digests, g.core.self.ID)
	g.tryOpening()
	g.resendReads()
	g.releaseReads()
	g.advance()
}
