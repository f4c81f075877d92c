package core

import (
	"iter"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// probeBytes is the most that goes to a follower whose log is not yet known to match. A new leader's first entry fits, and so needs no second round.
	probeBytes = 1 << 10
	// EnvelopeBytes bounds an envelope, unless it has just one message. Each is encoded whole.
	EnvelopeBytes = 2 << 20
	// framingBytes is more than a message or an entry takes besides its data.
	framingBytes = 64
)

// lighten takes the entries off a large probe. Raft counts no probe against its bytes in flight, and repeats it for every answered
// heartbeat, of which each read adds one. An empty probe finds the match as well, and the entries then follow under flow control.
func (g *group) lighten(m *pb.Message) *pb.Message {
	if sizeOf(m) > probeBytes {
		g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if id == m.GetTo() && progress.State == tracker.StateProbe {
				m.Entries = nil
			}
		})
	}
	return m
}

func sizeOf(m *pb.Message) int {
	size := framingBytes
	for _, e := range m.GetEntries() {
		size += framingBytes + len(e.GetData())
	}
	return size
}

// Size is about how many bytes its messages take.
func (e *Envelope) Size() (size int) {
	for _, m := range e.Messages {
		size += sizeOf(m.Raft)
	}
	return size
}

// parts divides it, in order, into envelopes of EnvelopeBytes. The last has all that is not a message.
func (e *Envelope) parts() iter.Seq[*Envelope] {
	return func(yield func(*Envelope) bool) {
		first, size := 0, 0
		for i, m := range e.Messages {
			if size += sizeOf(m.Raft); size > EnvelopeBytes && i > first {
				if !yield(&Envelope{From: e.From, To: e.To, Messages: e.Messages[first:i:i]}) {
					return
				}
				first, size = i, sizeOf(m.Raft)
			}
		}
		e.Messages = e.Messages[first:]
		yield(e)
	}
}
