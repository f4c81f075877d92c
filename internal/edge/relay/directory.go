package relay

import (
	"slices"
	"sync"

	"northmere.example/rebound/internal/model/grid"
)

// directory records, for one owned shard, the gateways at which each device
// listens. A nil directory, that of a shard owned elsewhere, knows no device.
type directory struct {
	claim claim

	mu sync.Mutex
	// A slot's list is replaced, never changed, so readers may keep it without the lock.
	bySlot [][]*gatewayStream
}

func (d *directory) holders(slot grid.Slot) []*gatewayStream {
	if d == nil {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if int(slot) >= len(d.bySlot) {
		return nil
	}
	return d.bySlot[slot]
}

// set records whether a device listens at a gateway. Only a valid slot may
// listen, which bounds the directory by the size of the shard.
func (d *directory) set(slot grid.Slot, gateway *gatewayStream, listening bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if missing := int(slot) + 1 - len(d.bySlot); missing > 0 {
		if !listening {
			return
		}
		d.bySlot = append(d.bySlot, make([][]*gatewayStream, missing)...)
	}
	holders := without(d.bySlot[slot], gateway)
	if listening {
		holders = append(slices.Clip(holders), gateway)
	}
	d.bySlot[slot] = holders
}

func (d *directory) clear(slot grid.Slot) {
	if d == nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if int(slot) < len(d.bySlot) {
		d.bySlot[slot] = nil
	}
}

// sweep drops the streams that have ended.
func (d *directory) sweep() {
	ended := func(gateway *gatewayStream) bool { return gateway.ended.Load() }
	d.mu.Lock()
	defer d.mu.Unlock()
	for slot, holders := range d.bySlot {
		if slices.ContainsFunc(holders, ended) {
			d.bySlot[slot] = slices.DeleteFunc(slices.Clone(holders), ended)
		}
	}
}

func without(gateways []*gatewayStream, gateway *gatewayStream) []*gatewayStream {
	if i := slices.Index(gateways, gateway); i >= 0 {
		return slices.Concat(gateways[:i], gateways[i+1:])
	}
	return gateways
}
