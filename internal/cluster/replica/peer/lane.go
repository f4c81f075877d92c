package peer

import (
	"sync/atomic"

	"northmere.example/rebound/internal/cluster/replica/core"
)

// What waits in a lane is bounded in envelopes and in bytes. Raft's flow control keeps it within both, unless a server leads about a hundred groups.
const (
	laneDepth = 1024
	laneBytes = 256 << 20
)

// lane is the envelopes that wait for one stream. Whoever receives one passes it through taken.
type lane struct {
	queue chan *core.Envelope
	bytes atomic.Int64
}

func newLane() *lane { return &lane{queue: make(chan *core.Envelope, laneDepth)} }

// put drops an envelope for which there is no room. Raft sends again what is lost.
func (l *lane) put(e *core.Envelope) {
	if l.bytes.Add(int64(e.Size())) <= laneBytes {
		select {
		case l.queue <- e:
			return
		default:
		}
	}
	l.taken(e)
}

func (l *lane) taken(e *core.Envelope) *core.Envelope {
	l.bytes.Add(-int64(e.Size()))
	return e
}

// empty drops all that waits. The reader of a broken stream may still be taking some.
func (l *lane) empty() {
	for range len(l.queue) {
		select {
		case e := <-l.queue:
			l.taken(e)
		default:
		}
	}
}
