package gateway

import (
	"sync"
	"time"

	"northmere.example/rebound/protocol"
)

// A device sends a report in ten seconds, and a few more around a plan. The
// burst covers reports held through an outage. Both grow with a sped-up clock.
const (
	packetInterval = time.Second
	packetBurst    = 64
	// pingsPerPacket leaves room for reports beside the shortest keep-alive, which is two pings a second.
	pingsPerPacket = 4
)

// meter watches one device's traffic, over all its connections.
type meter struct {
	mu sync.Mutex
	// busyUntil is when the packets so far would have been sent at the steady rate.
	busyUntil time.Duration

	// What the last report said.
	held, declined protocol.Version
	// prompted is set by a downlink: the owner may still be waiting for an acknowledgement that was lost.
	prompted bool
}

// pace is the verdict on one packet.
type pace uint8

const (
	withinLimit pace = iota
	overLimit        // drop it
	flooding         // it is a whole burst past the limit: close the connection
)

// admit counts a packet that came at the given reading of a monotonic clock.
func (m *meter) admit(now time.Duration, speed float64) pace {
	m.mu.Lock()
	defer m.mu.Unlock()
	const allowance = packetBurst * packetInterval
	debt := max(0, m.busyUntil-now)
	if debt >= 2*allowance {
		return flooding
	}
	m.busyUntil = now + debt + time.Duration(float64(packetInterval)/speed)
	if debt >= allowance {
		return overLimit
	}
	return withinLimit
}

// urgent reports whether r says anything that the owner is waiting for, and remembers r.
func (m *meter) urgent(r *protocol.Report) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	urgent := m.prompted || r.AskTime != 0 || r.Held != m.held || r.Declined != m.declined || len(r.Notes) > 0
	m.held, m.declined, m.prompted = r.Held, r.Declined, false
	return urgent
}

// prompt makes the next report urgent.
func (m *meter) prompt() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.prompted = true
}
