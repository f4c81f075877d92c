package core

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"northmere.example/rebound/internal/cluster/replica/store"
)

// A checkpoint counts only once a later audit has found this replica to agree with a majority. Servers restart from their
// checkpoints and send them to each other, so damage in one's memory neither outlasts its restart nor gains a second witness.

const (
	// maxSpared is at how many checkpoints in a row a leader keeps its log for a follower that is behind.
	maxSpared = 8
	// leastSpareBytes is how much log all groups may keep so, or for unconfirmed checkpoints, unless their states are larger. It is held in memory.
	leastSpareBytes = 64 << 20
)

// holdCheckpoint takes a state that the applier has stored, to wait for an audit, which the roster never has.
// If none comes, as in a lasting dispute, the checkpoint counts unconfirmed before the log can fill the memory.
func (g *group) holdCheckpoint(k *store.Checkpoint) {
	if g.audit.astray {
		g.discard(k.State)
		return
	}
	g.spared++
	// The oldest is the first that an audit can confirm, and the newest frees the most log.
	if len(g.unconfirmed) > 1 {
		g.discard(g.unconfirmed[1].State)
		g.unconfirmed = g.unconfirmed[:1]
	}
	g.unconfirmed = append(g.unconfirmed, k)
	g.unconfirmedBytes = g.bytesThrough(k.Index) - g.bytesThrough(g.unconfirmed[0].Index)
	if g == g.core.rosterGroup() || g.core.keepsTooMuch(func(g *group) int { return g.unconfirmedBytes }) {
		g.confirmCheckpoints(math.MaxUint64)
	} else if len(g.unconfirmed) == 1 {
		g.hastenAudit()
	}
}

// hastenAudit lets a leader's checkpoints keep up with a burst.
func (g *group) hastenAudit() {
	if len(g.unconfirmed) > 0 && g.auditDue() {
		g.beginAudit()
	}
}

// confirmCheckpoints saves the latest that was taken before an entry, and reports whether there was one.
func (g *group) confirmCheckpoints(before uint64) bool {
	for i, k := range slices.Backward(g.unconfirmed) {
		if k.Index < before {
			g.dropUnconfirmed(i)
			g.unconfirmed = g.unconfirmed[1:]
			g.saveCheckpoint(k)
			return true
		}
	}
	return false
}

// dropUnconfirmed discards the oldest n.
func (g *group) dropUnconfirmed(n int) {
	for _, k := range g.unconfirmed[:n] {
		g.discard(k.State)
	}
	g.unconfirmed, g.unconfirmedBytes = g.unconfirmed[n:], 0
}

// saveCheckpoint stores a checkpoint and drops the log up to the previous
// one. The stretch between the two lets a follower return from a short absence
// without a snapshot, which holds every row that the group has ever written.
// A leader that knows of such an absence keeps more.
func (g *group) saveCheckpoint(k *store.Checkpoint) {
	if k.Index <= g.checkpoint.Index {
		g.discard(k.State) // overtaken by a snapshot
		return
	}
	change := store.Change{Group: g.id, Checkpoint: k}
	if !g.followerNeeds(g.checkpoint) {
		g.spared = 0
	}
	if g.sparedBytes = g.bytesThrough(g.checkpoint.Index); g.spared > 0 && g.core.keepsTooMuch(func(g *group) int { return g.sparedBytes }) {
		g.spared = maxSpared + 1
	}
	// The receiver of a shipment will need what follows its image.
	if g.shipments == 0 && (g.spared == 0 || g.spared > maxSpared) {
		change.Base, g.base, g.sparedBytes = new(g.checkpoint), g.checkpoint.Index, 0
	}
	g.checkpoint = k.Position
	g.core.queued.Changes = append(g.core.queued.Changes, change)
}

// bytesThrough returns the size of the log up to an entry.
func (g *group) bytesThrough(index uint64) (bytes int) {
	first, _ := g.log.FirstIndex()
	last, _ := g.log.LastIndex()
	if last = min(last, index); first > last {
		return 0
	}
	entries, err := g.log.Entries(first, last+1, math.MaxUint64)
	must(err)
	for _, e := range entries {
		bytes += len(e.GetData()) + entryOverhead
	}
	return bytes
}

// keepsTooMuch reports whether the log that all groups keep for one purpose is too large.
func (c *Core) keepsTooMuch(bytes func(*group) int) bool {
	kept := 0
	for _, g := range c.groups {
		kept += bytes(g)
	}
	return kept > max(leastSpareBytes, 2*c.stateBytes())
}

// stateBytes returns the size of all saved states.
func (c *Core) stateBytes() (bytes int) {
	for _, g := range c.groups {
		bytes += g.saved.State.Bytes
	}
	return bytes
}

// discard deletes a state that no stored checkpoint names. The applier
// does that, in its turn, since it may have yet to restore that very state.
func (g *group) discard(state store.State) {
	g.queueAhead(Task{MayWait: g.unneeded(), obsolete: &state})
}

// followerNeeds reports whether this server leads one that may lack the entry at a position.
func (g *group) followerNeeds(at store.Position) (needs bool) {
	if g.leadership != nil {
		g.node.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) {
			needs = needs || progress.Match < at.Index
		})
	}
	return needs
}
