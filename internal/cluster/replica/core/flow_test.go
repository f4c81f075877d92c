package core

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

func TestNoEnvelopeOfSeveralMessagesIsLarge(t *testing.T) {
	c := &Core{self: Sender{ID: 1}}
	c.peer(2).address = "there"
	var sent, posted []*pb.Message
	for i := range 50 {
		sent = append(sent, &pb.Message{Type: new(pb.MsgApp), To: new(uint64(2)), Entries: []*pb.Entry{{Data: make([]byte, i%7*EnvelopeBytes/5)}}})
		c.send(0, sent[i])
	}
	for _, out := range c.Effects().Send {
		if e := out.Envelope; e.Size() > EnvelopeBytes && len(e.Messages) > 1 || e.From != c.self || e.To != 2 {
			t.Errorf("an envelope from %v to %d has %d bytes", e.From, e.To, e.Size())
		}
		for _, m := range out.Envelope.Messages {
			posted = append(posted, m.Raft)
		}
	}
	if !slices.Equal(posted, sent) {
		t.Error("messages were lost or reordered")
	}
}
