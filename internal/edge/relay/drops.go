package relay

import (
	"maps"
	"sync"
)

// Drop names why a message or a connection was not served. It suits a metric's label.
type Drop string

// Why the relay drops a message.
const (
	DropNoOwner       Drop = "no_owner"        // a report, while its shard has no owner within reach
	DropTelemetryShed Drop = "telemetry_shed"  // a routine report, because a queue was full
	DropUrgentShed    Drop = "urgent_shed"     // an urgent report, because even its own queue was full
	DropNotConnected  Drop = "not_connected"   // a downlink, to a device that no gateway holds
	DropGatewayBehind Drop = "gateway_backlog" // a downlink, to a gateway that is not keeping up
)

func shed(urgent bool) Drop {
	if urgent {
		return DropUrgentShed
	}
	return DropTelemetryShed
}

// Drops counts drops by reason. The zero value is ready, and safe for concurrent use.
type Drops struct {
	mu     sync.Mutex
	counts map[Drop]uint64
}

// Add counts n drops.
func (d *Drops) Add(reason Drop, n int) {
	if n == 0 {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.counts == nil {
		d.counts = map[Drop]uint64{}
	}
	d.counts[reason] += uint64(n)
}

// Counts returns the totals so far.
func (d *Drops) Counts() map[Drop]uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return maps.Clone(d.counts)
}
