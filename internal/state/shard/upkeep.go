package shard

import (
	"slices"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

const (
	// planGrace is how long an ended plan is kept. It is charged nothing, but an
	// owner whose clock has jumped ahead cannot then erase a plan still in force.
	planGrace protocol.Minute = 2 * 60
	// RollKept is how long an event remembers which devices took part.
	RollKept = 14 * protocol.Horizon
)

// Sweep forgets what has ended: plans, and devices that have
// left. It frees no charge that time had not freed already.
//
//wire:kind 18
type Sweep struct {
	// ReportGap is kept for the next owner.
	ReportGap protocol.Millis `wire:"1"`
	// Unproven is how much of the command's time may not have passed, since it rests on wall clocks alone.
	Unproven protocol.Millis `wire:"2"`
}

func (s *Sweep) apply(a *applier) error {
	a.ReportGap = s.ReportGap
	// Going by the earlier of two commands' times, one wild clock reading erases nothing.
	a.sweepLessons(s.Unproven)
	at := min(a.at.Add(-s.Unproven), a.Clock)
	for i := range a.Transformers {
		a.sweepLedger(int32(i), at.Minute()-planGrace)
	}
	kept := record.DayOf((at.Minute() - RollKept).Start())
	for _, e := range a.Events {
		if e.LastDay < kept && !a.countsOn(e, at.Minute()) {
			e.Tally = a.tally(e, nil)
			e.Planned, e.Inherited, e.Restored, e.Armed, e.Overrode = nil, nil, nil, nil, nil
		}
	}
	a.sweepDiaries(at.Minute())
	return nil
}

func (a *applier) sweepLedger(transformer int32, ended protocol.Minute) {
	l := &a.Transformers[transformer].Ledger
	for i := range l.Accounts {
		account := &l.Accounts[i]
		d, before := &a.Devices[account.Slot], account.Plans
		if !a.awaitsPower(account) {
			account.Expire(ended)
		}
		expires := len(account.Plans) < len(before)
		if account.Departed {
			if account.UnsureUntil = min(account.UnsureUntil, a.now+ledger.Reach); account.UnsureUntil <= ended {
				account.UnsureUntil = 0
			}
			continue
		}
		a.keepEnding(account, before)
		d.UnsureUntil = min(d.UnsureUntil, a.now+ledger.Reach) // the restore may have been dated by a clock that was ahead
		if d.UnsureUntil != 0 && d.UnsureUntil <= ended {
			d.UnsureUntil, account.Sure = 0, nil
			d.setKnown(0)
		}
		if d.Standing == Leaving && a.holdsNothing(account.Slot) {
			a.remove(account.Slot)
		} else if expires {
			a.result.Devices = append(a.result.Devices, account.Slot)
		}
	}
	if l.End() == 0 && l.Headroom.Until() <= ended {
		l.Headroom = ledger.Headroom{}
	}
	a.closeAccounts(transformer)
}

// closeAccounts drops the accounts of departed devices that are no longer charged.
func (a *applier) closeAccounts(transformer int32) {
	l := &a.Transformers[transformer].Ledger
	before := len(l.Accounts)
	l.Accounts = slices.DeleteFunc(l.Accounts, func(account ledger.Account) bool {
		return account.Departed && len(account.Plans) == 0 && account.UnsureUntil == 0
	})
	if len(l.Accounts) == before {
		return
	}
	for i := range l.Accounts {
		if !l.Accounts[i].Departed {
			a.Devices[l.Accounts[i].Slot].Account = int32(i)
		}
	}
	a.changed(transformer)
}
