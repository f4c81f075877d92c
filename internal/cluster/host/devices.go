package host

import (
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// serialsAhead is how many revocations of one device a lagging replica allows for. Each costs a wrong password one more hash.
const serialsAhead = 4

// devices is the host as a relay.Cluster.
type devices struct{ *Host }

// Gateways returns the host as gateways see it.
func (h *Host) Gateways() relay.Cluster { return devices{h} }

// Report queues one report as a batch from a gateway would be, and reports whether there was room.
func (h *Host) Report(from relay.Grant, report *protocol.Report) bool {
	g := h.Shard(from.Shard)
	return g.hear(&g.urgent, func(o *owner.Owner, now protocol.Instant) {
		if o != nil && g.valid(from) {
			g.report(now, from.Slot, report, true)
		}
	}, slotBytes)
}

// Authenticate needs no barrier: the owner checks each grant again against its own state.
func (d devices) Authenticate(device, password string) (grant relay.Grant, err error) {
	if !d.Ready() {
		return grant, relay.ErrUnavailable
	}
	var expected, enrolled bool
	var generation uint32
	var number uint64
	var accepted secrets
	var unmoved schema.Version // of the rotation, if there is one and the device has yet to be seen to follow it
	d.PeekControl(func(s *control.State) {
		generation = s.Generation()
		_, ring := s.Rings()
		if accepted = ring.Accepted(d.with.Devices[:]); ring.Switched && !s.HasMoved(device) {
			unmoved = s.SecretVersion()
		}
		var home grid.Home
		if home, _, err = s.Directory.Device(device); err == nil {
			grant.Shard = s.Holder(home.ID)
			expected = s.Directory.Enrolled(device) || s.Moving(home.ID) || !s.DeliveredTo(grant.Shard, s.Version())
		}
	})
	if err != nil {
		if accepted.which(device, 0, password) >= 0 {
			return grant, relay.ErrUnavailable
		}
		return grant, accepted.turnAway(device, password, shard.PasswordNumber(generation, 1))
	}
	d.PeekShard(grant.Shard, func(s *shard.State) {
		grant.Slot, grant.Serial, _ = s.Lookup(device)
		if number, enrolled = s.PasswordNumber(device); enrolled {
			grant.Mark = markOf(&s.Devices[grant.Slot])
		}
	})
	switch from := accepted.which(device, number, password); {
	case !enrolled && expected:
		return grant, relay.ErrUnavailable // it may be on its way to this shard, or to this replica of it
	case !enrolled:
		return grant, relay.ErrRefused
	case from == 0 && unmoved != 0:
		d.sightings.add(unmoved, device)
	case from < 0:
		return grant, accepted.turnAway(device, password, shard.PasswordNumber(generation, grant.Serial+1))
	}
	return grant, nil
}

// turnAway answers a login that this replica cannot accept. A password with a serial that it has yet to hear
// of was issued by this cluster all the same, so the device is to try again, where a refusal would make it stop.
func (all secrets) turnAway(device, password string, unheard uint64) error {
	for ahead := range uint64(serialsAhead) {
		if all.which(device, unheard+ahead, password) >= 0 {
			return relay.ErrUnavailable
		}
	}
	return relay.ErrRefused
}

func (d devices) Valid(grant relay.Grant) (valid bool) {
	if g := d.Shard(grant.Shard); g != nil {
		d.PeekShard(grant.Shard, func(*shard.State) { valid = g.valid(grant) })
	}
	return valid
}

func (d devices) Reports(batch relay.Reports) bool {
	g := d.Shard(batch.Shard)
	if g == nil {
		return false
	}
	if batch.Urgent {
		return g.hear(&g.urgent, g.reports(batch), batch.Bytes())
	}
	return g.hear(&g.telemetry, g.reports(batch), batch.Bytes())
}

// Subscribed may be dropped when the queue is full, because the device's next report prompts the same.
func (d devices) Subscribed(id grid.Shard, slots []grid.Slot) {
	if g := d.Shard(id); g != nil {
		g.hear(&g.urgent, func(o *owner.Owner, now protocol.Instant) {
			for i := 0; o != nil && i < len(slots); i++ {
				o.Reachable(now, slots[i])
			}
		}, len(slots)*slotBytes)
	}
}

// Shard returns a shard, or nil if a peer named one that does not exist.
func (h *Host) Shard(id grid.Shard) *Shard {
	if id < 1 || int(id) > len(h.shards) {
		return nil
	}
	return h.shards[id-1]
}
