package shard

import (
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/internal/cluster/migrate/old/ledger"
	"northmere.example/rebound/internal/cluster/migrate/old/record"
	"northmere.example/rebound/protocol"
)

// Reports commits the parts of devices' reports that must last. Only an owner makes one.
type Reports struct{ Statements []Statement }

// Statement is what one device said it holds, and has done.
type Statement struct {
	Slot grid.Slot
	// Serial is that of its credential. What it said before a factory reset is void after it.
	Serial         uint32
	Held, Declined protocol.Version
	Notes          []protocol.Note
}

func (r *Reports) apply(a *applier) error {
	a.expect(len(r.Statements))
	for i := range r.Statements {
		s := &r.Statements[i]
		account := a.Account(s.Slot)
		if account == nil || a.Devices[s.Slot].Serial != s.Serial {
			continue
		}
		a.acknowledge(account, s)
		a.takeNotes(s.Slot, s.Notes)
		a.result.Devices = append(a.result.Devices, s.Slot)
	}
	return nil
}

// reassures reports whether a device that holds the given version holds nothing that a restore lost.
func (s *State) reassures(d *Device, held protocol.Version) bool {
	return held <= d.Known || held.Generation() == s.Generation && held <= s.Transformers[d.Transformer].Ledger.Accounts[d.Account].Issued
}

func (a *applier) acknowledge(account *ledger.Account, s *Statement) {
	d := &a.Devices[s.Slot]
	if d.UnsureUntil != 0 {
		if !a.reassures(d, s.Held) {
			return
		}
		if s.Declined > account.Issued { // it declined a plan that the restore lost, and so every known one
			s = &Statement{Slot: s.Slot, Held: s.Held, Declined: d.Known}
		}
		d.UnsureUntil, d.Known = 0, 0
	}
	a.beginMinute(&a.Homes[d.home])
	before := *account
	if !account.Acknowledge(s.Held, s.Declined) {
		return
	}
	if events, ours := d.eventsOf(s.Held); ours && s.Held > before.Held {
		a.mention(events, func(e *Event) { e.Armed.add(s.Slot) })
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
	if a.Format < formatBegunMinutes {
		return
	}
	for _, t := range home.Transformers {
		a.bookkeeper.Begin(&a.Transformers[t].Ledger, a.now)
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

// Code implements codec.Coder.
func (r *Reports) Code(c *codec.Codec) {
	codec.Slice(c, &r.Statements, func(c *codec.Codec, s *Statement) {
		codec.Int(c, &s.Slot)
		codec.Int(c, &s.Serial)
		codec.Int(c, &s.Held)
		codec.Int(c, &s.Declined)
		codec.Slice(c, &s.Notes, record.CodeNote)
	})
}
