package shard

import (
	"fmt"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/migrate/format3/grid"
	"northmere.example/rebound/internal/cluster/migrate/format3/ledger"
	"northmere.example/rebound/protocol"
)

// Departure says that a shard has let a home go. It gives the home no
// more plans, and goes on charging for those it may hold until they end.
type Departure struct {
	Home string `wire:"1"`
	// Epoch is the HomeUpdate.Leave that it answers.
	Epoch Version `wire:"2"`
	// Handover is an encoded Handover.
	Handover []byte `wire:"3"`
}

// Handover is all that a shard knows of a home's devices: above all their
// version counters, their overrides, and every plan they may hold.
type Handover struct {
	_          wire.Stamp  `wire:"1"`
	travellers []traveller `wire:"2"`
	actions    ActionLog   `wire:"3"`
	learned    []Learned   `wire:"20"`
	shares     []share     `wire:"21"`
}

// Learned is a device's model, as package forecast coded it. Without it, a moved home's baseline would be a guess.
type Learned struct {
	Device string `wire:"1"`
	Model  []byte `wire:"2"`
}

type traveller struct {
	device  Device          `wire:"1"`
	account ledger.Account  `wire:"2"`
	events  []Participation `wire:"3"`
}

// Emigrant is a device that has left a transformer for another shard, and a version that it has been issued or has acknowledged.
type Emigrant struct {
	Transformer string           `wire:"1"`
	Home        string           `wire:"2"`
	Device      string           `wire:"3"`
	Held        protocol.Version `wire:"4"`
}

// hearFrom stops charging an emigrant's former transformer, if it holds a plan that was booked elsewhere.
func (a *applier) hearFrom(e Emigrant) {
	t, known := a.FindTransformer(e.Transformer)
	slot, seen := a.slots[e.Device]
	if !known || !seen {
		return
	}
	l := &a.Transformers[t].Ledger
	a.bookkeeper.Begin(l, a.now)
	for i := range l.Accounts {
		if left := &l.Accounts[i]; left.Departed && left.Slot == slot && e.Held > left.Issued {
			left.Plans = nil
			a.changed(t)
		}
	}
}

// letGo takes a home out of the shard, and keeps its handover until the control group has it.
func (a *applier) letGo(home *Home, u *HomeUpdate) {
	h := Handover{actions: home.Actions, learned: u.Learned, shares: a.takeShares(home, u.NextFeeder)}
	// Those that are Gone travel too, because each logs in at its home's shard, and may be enrolled there again.
	for _, slot := range home.Devices {
		h.travellers = append(h.travellers, a.pack(slot))
	}
	home.Standing, home.Left, home.Handover = Gone, u.Leave, wire.Append(nil, &h)
	a.changed(home.Behind())
}

// pack takes a device out of the shard. One that is Gone already still has
// a serial, without which a revoked password would work again on its return.
func (a *applier) pack(slot grid.Slot) traveller {
	t := traveller{device: a.Devices[slot], events: a.leaveEvents(slot)}
	if t.device.Standing != Gone {
		t.account = a.remove(slot)
	}
	return t
}

// arrive takes in a home that another shard has let go.
func (a *applier) arrive(row grid.Home, handover []byte) error {
	var h Handover
	if err := wire.Decode(handover, &h); err != nil {
		return fmt.Errorf("handover of home %q: %w", row.ID, err)
	}
	if err := a.checkReferences(&grid.Fleet{Homes: []grid.Home{row}}); err != nil {
		return err
	}
	a.putHome(row)
	home := a.FindHome(row.ID)
	home.Actions, a.result.Learned = h.actions, append(a.result.Learned, h.learned...)
	a.addShares(h.shares, home.Behind())
	for _, t := range h.travellers {
		slot := a.slotFor(t.device.ID)
		// Its positions were those of the other shard, and one that is Gone gets no account to put them right.
		t.device.Transformer, t.device.Account = home.Behind(), 0
		a.Devices[slot] = t.device
		a.seat(slot)
		if t.device.Standing != Gone {
			a.open(slot, home.Behind(), t.account)
		}
		a.joinEvents(slot, t.events)
	}
	return nil
}
