// Package relay carries devices' messages between gateways and the servers
// that own their shards.
//
// Each gateway runs a [Client], which keeps one stream to the [Hub] of every server and worker.
// A hub says which shards its node owns, and in which epoch; the client sends
// each shard's reports to the highest claim it can reach, and tells that hub
// which of the shard's devices it holds. Whenever the claim changes it tells
// the new owner again. So nothing here is durable, an owner addresses a device
// by its slot alone, and any message may be lost: the protocol repeats what matters.
package relay

import (
	"errors"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Why a login fails.
var (
	ErrRefused     = errors.New("unknown device or wrong password")
	ErrUnavailable = errors.New("no server can check the password now")
	ErrBusy        = errors.New("too many devices are logging in")
)

// Grant is what a login proves: which device this is, and with which of its credentials.
type Grant struct {
	grid.Route `wire:"1"`
	Serial     uint32 `wire:"2"`
	// Mark tells apart the logins that get the same route and serial, as they can once a restore has taken those back.
	Mark uint64 `wire:"3"`
}

// Cluster is what a hub needs of its server. Calls come from many goroutines,
// with no lock of the hub held, and must not wait for long.
type Cluster interface {
	// Authenticate checks a password against this server's replica. It returns
	// ErrRefused for a bad one, and any other error if this server cannot tell.
	Authenticate(device, password string) (Grant, error)
	// Valid reports whether the device is still at that route, with that serial and mark.
	// It is asked of a shard's owner, which has the last word over a lagging replica.
	Valid(Grant) bool
	// Reports hands a batch to the shard's owner, and returns false if it had no room.
	// Urgent batches should have a queue of their own.
	Reports(Reports) bool
	// Subscribed says that these devices can now be reached, so the owner should
	// send what they have not acknowledged. The callee may keep slots.
	Subscribed(shard grid.Shard, slots []grid.Slot)
}

// Reports is a batch for one shard. It may be kept and read on any goroutine.
type Reports struct {
	Shard grid.Shard
	// Urgent reports acknowledge or decline a plan, carry notes, or ask the time. The rest are telemetry.
	Urgent bool

	parcels parcels
}

// Bytes returns the size of the batch.
func (r Reports) Bytes() int { return len(r.parcels) }

// Each visits the reports in order, skipping those whose grant is no longer
// valid. The report is overwritten after each visit.
func (r Reports) Each(valid func(Grant) bool, visit func(grid.Slot, *protocol.Report)) {
	var report protocol.Report
	for grant, payload := range r.parcels.all {
		if grant.Shard == r.Shard && valid(grant) && protocol.DecodeReport(payload, &report) == nil {
			visit(grant.Slot, &report)
		}
	}
}
