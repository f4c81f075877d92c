package peer

import (
	"bufio"
	"context"
	"errors"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/frame"
)

func TestALaneGivesItsEnvelopesInOrderUntilItEnds(t *testing.T) {
	sizes := []int{1, 2 * keptBytes, 3, bufferBytes}
	waiting := newLane()
	for _, size := range sizes {
		waiting.put(&core.Envelope{Beacon: &core.Beacon{Address: strings.Repeat("a", size)}})
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	body := bufio.NewReader(&laneBody{ctx: ctx, lane: waiting, next: <-waiting.queue})
	for _, size := range sizes {
		var got core.Envelope
		if err := frame.Read(body, &got); err != nil || len(got.Beacon.Address) != size {
			t.Fatalf("did not get the envelope of %d bytes: %v", size, err)
		}
	}
	cancel()
	if _, err := body.ReadByte(); !errors.Is(err, context.Canceled) {
		t.Errorf("a lane that has ended gave %v", err)
	}
}

func TestTheBytesThatWaitInALaneAreBounded(t *testing.T) {
	largest := &core.Envelope{Messages: []core.Message{{Raft: &pb.Message{Entries: []*pb.Entry{{Data: make([]byte, core.MaxEntryBytes)}}}}}}
	waiting := newLane()
	for range 2 {
		for range laneDepth {
			waiting.put(largest)
		}
		if held := len(waiting.queue) * core.MaxEntryBytes; held > laneBytes || held < laneBytes/2 {
			t.Errorf("%d MiB wait for a peer that reads nothing", held>>20)
		}
		waiting.empty()
	}
}
