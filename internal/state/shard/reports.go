package shard

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

// Reports commits the parts of devices' reports that must last. Only an owner makes one.
//
//wire:kind 16
type Reports struct {
	Statements []Statement `wire:"1"`
}

// Statement is what one device said it holds, and has done.
type Statement struct {
	Slot grid.Slot `wire:"1"`
	// Serial is that of its credential. What it said before a factory reset is void after it.
	Serial   uint32           `wire:"2"`
	Held     protocol.Version `wire:"3"`
	Declined protocol.Version `wire:"4"`
	Notes    []protocol.Note  `wire:"5"`
	// Plan, if not nil, is the one that it holds, and that a restore lost.
	Plan *protocol.Plan `wire:"60"`
	// Obeying is when it was last heard not to be overridden, and Booted when it started, or zero. They stand in for times that its notes lack.
	Obeying protocol.Minute `wire:"200"`
	Booted  protocol.Minute `wire:"201"`
	// PickingUp means that a device which a restore left in doubt may have been following its schedule since Booted.
	PickingUp bool `wire:"1570,since6"`
	// Warm means that its home was free and within its thermostat's swing as it sent Plan.
	Warm bool `wire:"1640,since6"`
}

func (r *Reports) apply(a *applier) error {
	a.expect(len(r.Statements))
	var cut []int32
	for i := range r.Statements {
		if i%prefetchBatch == 0 {
			a.prefetchStatements(r.Statements[i:min(i+prefetchBatch, len(r.Statements))])
		}
		s := &r.Statements[i]
		account := a.Account(s.Slot)
		if account == nil || a.Devices[s.Slot].Serial != s.Serial {
			continue
		}
		if a.takePickups(account, s) {
			cut = append(cut, a.Devices[s.Slot].Transformer)
		}
		a.acknowledge(account, s)
		a.recoverPickup(account, s)
		a.takeNotes(s)
		a.result.Devices = append(a.result.Devices, s.Slot)
	}
	a.sharePickups(cut)
	return nil
}

// Learns reports whether committing what a device says it holds would change the state.
func (s *State) Learns(slot grid.Slot, held, declined protocol.Version) bool {
	if d := &s.Devices[slot]; d.UnsureUntil != 0 {
		return s.reassures(d, held)
	}
	return s.strayed(slot, held) || s.Account(slot).Learns(held, declined)
}

// reassures reports whether a device that holds the given version holds nothing that a restore lost.
func (s *State) reassures(d *Device, held protocol.Version) bool {
	account := &s.Transformers[d.Transformer].Ledger.Accounts[d.Account]
	return held <= d.Known() || held.Generation() == s.Generation && held <= account.Issued || held.Generation() > s.Generation && account.Plan(held) != nil
}

func (a *applier) acknowledge(account *ledger.Account, s *Statement) {
	d := &a.Devices[s.Slot]
	if d.UnsureUntil == 0 && a.strayed(s.Slot, s.Held) {
		a.doubtAgain(account)
	}
	if a.Recovers(s.Slot, s.Held, s.Plan, a.now) {
		if !isIssued(account, s.Plan) {
			a.recoverPlan(account, s)
			return
		}
		d.setKnown(s.Held)
	}
	if d.UnsureUntil != 0 {
		if !a.reassures(d, s.Held) {
			return
		}
		if s.Declined > account.Issued { // it declined a plan that the restore lost, and so every known one
			s = &Statement{Slot: s.Slot, Held: s.Held, Declined: d.Known()}
		}
		a.reassure(s.Slot)
	}
	a.beginMinute(&a.Homes[d.home])
	before := *account
	if !account.Acknowledge(s.Held, s.Declined, a.now) {
		return
	}
	a.disinherit(s.Slot, account.Held)
	if events, ours := d.eventsOf(s.Held); ours && s.Held > before.Held && s.Held != d.Traces.Get().HeldOnLeaving {
		a.mention(events, func(e *Event) {
			if e.Planned.Has(s.Slot) || !a.Level.Has(wire.Format5) {
				e.Armed.add(s.Slot)
			}
		})
		a.record(d, record.Entry{Kind: record.Acknowledged, Events: events, Version: s.Held})
	}
	if s.Declined > s.Held && declinedAny(&before, s) {
		events, _ := d.eventsOf(s.Declined)
		a.mention(events, nil)
		a.record(d, record.Entry{Kind: record.Declined, Events: events, Version: s.Declined})
	}
	if home := &a.Homes[d.home]; len(home.Transformers) > 1 {
		a.acknowledgeDeparted(home, s)
	}
}

// beginMinute prepares every ledger that charges a home for an answer from it.
func (a *applier) beginMinute(home *Home) {
	running := a.runningMinute()
	for _, index := range home.Transformers {
		t := a.Transformers[index]
		charged := &t.Ledger
		if t.Ledger.Begun.From != running && a.Unsure(t, running) {
			charged = new(ledger.Ledger)
			a.Cautious(charged, t, new(ledger.Booking), running)
		}
		a.bookkeeper.Begin(charged, running)
		t.Ledger.Begun = charged.Begun
	}
}

func declinedAny(account *ledger.Account, s *Statement) bool {
	return slices.ContainsFunc(account.Plans, func(p *protocol.Plan) bool { return s.Held < p.Version && p.Version <= s.Declined })
}

// acknowledgeDeparted stops charging a home's former transformers once it holds a plan booked on its new one.
func (a *applier) acknowledgeDeparted(home *Home, s *Statement) {
	for _, former := range home.Transformers {
		accounts := a.Transformers[former].Ledger.Accounts
		for i := range accounts {
			if left := &accounts[i]; left.Departed && left.Slot == s.Slot && s.Held > left.Issued {
				left.Plans = nil
			}
		}
	}
}
