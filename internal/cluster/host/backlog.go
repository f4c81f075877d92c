package host

import "sync"

// Bounds on what waits for one owner. Telemetry has the smaller, so it is shed first.
const (
	urgentBytes    = 32 << 20
	telemetryBytes = 8 << 20
	// batchOverhead is about what a batch takes beside its reports.
	batchOverhead = 128
	slotBytes     = 4
)

// backlog holds what devices have said until their owner's next beat. It is bounded in bytes
// and not in batches, because in a surge gateways send a thousand tiny ones a second.
type backlog struct {
	limit int

	mu      sync.Mutex
	batches []input
	bytes   int
}

// add reports whether there was room for a batch, and whether the backlog is now a quarter full.
func (b *backlog) add(batch input, bytes int) (added, filling bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if added = b.bytes < b.limit; added {
		b.batches, b.bytes = append(b.batches, batch), b.bytes+bytes+batchOverhead
	}
	return added, b.bytes > b.limit/4
}

// take empties the backlog.
func (b *backlog) take() (batches []input) {
	b.mu.Lock()
	defer b.mu.Unlock()
	batches, b.batches, b.bytes = b.batches, nil, 0
	return batches
}
