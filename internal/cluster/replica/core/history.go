package core

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Forcing the gate can fork a group's history: the servers present go on from a log that lacks
// entries which a missing one knows to be committed. Raft takes that for impossible. The missing
// server would acknowledge entries that it does not hold, and answer from a state that nobody shares.
//
// So a forced group leaps to a term that no missing server can have used, which keeps a term and
// an index naming one entry. Each server compares what a new leader sends with what
// it has committed itself, and stops if they differ.

const (
	// termLeap is more terms than elections can use up.
	termLeap = 1 << 20
	// A forced term counts time from HistoryBegins, in steps of which a second has several leaps.
	termsPerMilli = 1 << 12
	// leastForcedTerm is above any that elections, or the forcings of earlier releases, have reached.
	leastForcedTerm = 1 << 32
	// lastForcedMilli keeps a term exact in JavaScript, whatever a clock says.
	lastForcedMilli = 1 << 52 / termsPerMilli
)

// HistoryBegins is the time from which forced terms and generations are counted.
var HistoryBegins = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// leap returns a term for a forced group. The later forcing has the higher one, so it prevails over
// any that only missing servers know of. It is also random, so that two forks of one log use different ones.
func (c *Core) leap(from uint64, at time.Time) uint64 {
	dated := uint64(min(max(0, at.Sub(HistoryBegins).Milliseconds()), lastForcedMilli)) * termsPerMilli
	return max(from+2*termLeap, dated, leastForcedTerm) + c.random.Uint64N(termLeap/2)
}

// ForcedSince reports whether a group has been forced between two terms.
func ForcedSince(earlier, term uint64) bool { return term >= max(earlier+termLeap, leastForcedTerm) }

// ForcedAt returns when a group with such a term was last forced.
func ForcedAt(term uint64) time.Time {
	return HistoryBegins.Add(time.Duration(term/termsPerMilli) * time.Millisecond)
}

// sharesHistory reports whether Raft may see a message. If that contradicts a committed entry, the server is to stop.
func (g *group) sharesHistory(m *pb.Message) bool {
	if m.GetTerm() < g.term {
		return true // Raft will ignore the sender
	}
	if m.GetType() == pb.MsgReadIndexResp {
		return m.GetTerm() < g.last.Term+termLeap // its index may be one of another history
	}
	// Only a leader's log is news, and only until some of its entries are committed here.
	// The mirror of the log is surely right up to the last entry handed over.
	index, committed := g.commit, g.handed.Term
	if term, err := g.log.Term(index); err == nil && g.last == g.durable {
		committed = term
	} else {
		index = g.handed.Index
	}
	if m.GetTerm() <= committed {
		return true
	}
	contradicts := func(term, at uint64) bool {
		own, err := g.log.Term(at)
		return at <= index && (term > committed || err == nil && own != term)
	}
	var differs bool
	var reach uint64
	switch m.GetType() {
	case pb.MsgSnap:
		heading := m.GetSnapshot().GetMetadata()
		differs, reach = contradicts(heading.GetTerm(), heading.GetIndex()), heading.GetIndex()
	case pb.MsgApp:
		differs, reach = contradicts(m.GetLogTerm(), m.GetIndex()), m.GetIndex()+uint64(len(m.GetEntries()))
		for _, e := range m.GetEntries() {
			differs = differs || contradicts(e.GetTerm(), e.GetIndex())
		}
	default:
		return true
	}
	g.core.forked = g.core.forked || differs
	// Raft would answer a message that stops short by vouching for all that is committed here.
	return !differs && reach >= index
}
