package shard

import (
	"fmt"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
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
	Level      wire.Level  `wire:"1"`
	travellers []traveller `wire:"2"`
	actions    ActionLog   `wire:"3"`
	learned    []Learned   `wire:"20"`
	shares     []share     `wire:"21"`
}

// Learned is a device's model, as package forecast coded it. Without it, a moved home's baseline would be a guess.
type Learned struct {
	Device string `wire:"1"`
	Model  []byte `wire:"2"`
	// Unbooked is for its diary.
	Unbooked []byte `wire:"200"`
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
	// Unsure means that it left while it might hold a plan that a restore lost. The answer to that has Plans, which are all that it may hold.
	Unsure bool             `wire:"140"`
	Plans  []*protocol.Plan `wire:"141"`
}

// hearFrom stops charging an emigrant's former transformer, if it holds a plan that was booked elsewhere.
func (a *applier) hearFrom(e Emigrant) {
	t, known := a.FindTransformer(e.Transformer)
	slot, seen := a.slots[e.Device]
	if !known || !seen {
		return
	}
	l := &a.Transformers[t].Ledger
	a.bookkeeper.Begin(l, a.runningMinute())
	for i := range l.Accounts {
		switch left := &l.Accounts[i]; {
		case !left.Departed || left.Slot != slot:
		case left.UnsureUntil != 0 && e.Unsure:
			a.inherit(t, left, e.Plans)
		case left.UnsureUntil == 0 && !e.Unsure && e.Held > left.Issued:
			left.Plans = nil
			a.changed(t)
		}
	}
}

// letGo takes a home out of the shard, and keeps its handover until the control group has it.
func (a *applier) letGo(home *Home, u *HomeUpdate) {
	h := Handover{Level: a.Level, actions: home.Actions, learned: u.Learned, shares: a.takeShares(home, func(e *Event) bool { return e.Lists(u.NextFeeder) })}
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
		var unbooked []byte
		if i := slices.IndexFunc(h.learned, func(l Learned) bool { return l.Device == t.device.ID }); i >= 0 {
			unbooked = h.learned[i].Unbooked
		}
		t.device.Diary.Change(func(d *Diary) { d.Unbooked = unbooked })
		a.Devices[slot] = t.device
		a.seat(slot)
		if t.device.Standing != Gone {
			a.open(slot, home.Behind(), t.account)
			a.doubtNewcomer(slot)
		}
		a.joinEvents(slot, t.events)
	}
	return nil
}

// Emigrants appends the devices that have left a transformer for other shards, and are still charged there.
func (s *State) Emigrants(left []Emigrant, t *Transformer, now protocol.Minute) []Emigrant {
	for i := range t.Ledger.Accounts {
		a := &t.Ledger.Accounts[i]
		if d := &s.Devices[a.Slot]; a.Departed && max(a.End(), a.UnsureUntil) > now && d.Standing == Gone {
			left = append(left, Emigrant{Transformer: t.ID, Home: s.Homes[d.home].ID, Device: d.ID, Held: a.Issued, Unsure: a.UnsureUntil != 0})
		}
	}
	return left
}

// Answered returns those of another shard's emigrants that have since acknowledged a later plan here, or said which they hold.
func (s *State) Answered(asked []Emigrant) (answered []Emigrant) {
	for _, e := range asked {
		slot, _, here := s.Lookup(e.Device)
		switch {
		case !here || s.Devices[slot].UnsureUntil != 0:
		case e.Unsure:
			e.Plans = s.Account(slot).Plans
			answered = append(answered, e)
		case s.Account(slot).Held > e.Held:
			e.Held = s.Account(slot).Held
			answered = append(answered, e)
		}
	}
	return answered
}
