package core

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica/store"
)

// Message is a Raft message of one group. Snapshots travel apart, as Shipments.
type Message struct {
	Group GroupID
	Raft  *pb.Message
}

// sentMessage is the part of a Message that goes between servers.
type sentMessage struct {
	Group      GroupID       `wire:"1"`
	Type       int32         `wire:"2"`
	From       ServerID      `wire:"3"`
	To         ServerID      `wire:"4"`
	Term       uint64        `wire:"5"`
	LogTerm    uint64        `wire:"6"`
	Index      uint64        `wire:"7"`
	Commit     uint64        `wire:"8"`
	Reject     bool          `wire:"9"`
	RejectHint uint64        `wire:"10"`
	Context    []byte        `wire:"11"`
	Entries    []store.Entry `wire:"12"`
}

// AppendBinary implements encoding.BinaryAppender.
func (m *Message) AppendBinary(b []byte) ([]byte, error) {
	r := m.Raft
	sent := sentMessage{
		Group: m.Group, Type: int32(r.GetType()), From: r.GetFrom(), To: r.GetTo(), Term: r.GetTerm(), LogTerm: r.GetLogTerm(),
		Index: r.GetIndex(), Commit: r.GetCommit(), Reject: r.GetReject(), RejectHint: r.GetRejectHint(), Context: r.GetContext(),
	}
	for _, e := range r.GetEntries() {
		sent.Entries = append(sent.Entries, store.EntryOf(e))
	}
	return wire.Append(b, &sent), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (m *Message) UnmarshalBinary(b []byte) error {
	var sent sentMessage
	if err := wire.Decode(b, &sent); err != nil {
		return err
	}
	m.Group, m.Raft = sent.Group, &pb.Message{
		Type: new(pb.MessageType(sent.Type)), From: &sent.From, To: &sent.To, Term: &sent.Term, LogTerm: &sent.LogTerm,
		Index: &sent.Index, Commit: &sent.Commit, Reject: &sent.Reject, RejectHint: &sent.RejectHint, Context: sent.Context,
	}
	for _, e := range sent.Entries {
		m.Raft.Entries = append(m.Raft.Entries, e.Raft())
	}
	return nil
}
