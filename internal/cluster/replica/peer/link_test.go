package peer

import (
	"bufio"
	"context"
	"errors"
	"strings"
	"testing"

	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/frame"
)

func TestALaneGivesItsEnvelopesInOrderUntilItEnds(t *testing.T) {
	sizes := []int{1, 2 * keptBytes, 3, bufferBytes}
	queue := make(chan *core.Envelope, len(sizes))
	for _, size := range sizes {
		queue <- &core.Envelope{Beacon: &core.Beacon{Address: strings.Repeat("a", size)}}
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	body := bufio.NewReader(&laneBody{ctx: ctx, queue: queue, next: <-queue})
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
