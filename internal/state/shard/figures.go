package shard

import (
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

// figures lists what a booking that has just been entered rested on, so that the record is enough to check it.
func (a *applier) figures(l *ledger.Ledger, grants []ledger.Grant) []record.Account {
	if len(grants) == 0 && l.End() == 0 {
		return nil
	}
	rows := make([]record.Account, 0, len(l.Accounts))
	for i := range l.Accounts {
		account := &l.Accounts[i]
		booked := len(grants) > 0 && grants[0].Account == i
		if booked {
			grants = grants[1:]
		}
		if n := account.Nameplate; !account.Departed {
			rows = append(rows, record.Account{
				Device: a.Devices[account.Slot].ID, Rated: n.Rated, Strips: n.Strips, Battery: n.Kind.Supplies(), Usable: n.Usable,
				Normal: account.Normal, Owed: protocol.WattHours((account.Owes(a.now) + 59) / 60),
				Held: account.Held, Issued: account.Issued, Booked: booked, Running: account.Running,
			})
			if n.Kind.Arrived() != 0 {
				rows[len(rows)-1].Kind = n.Kind.String()
			}
		}
	}
	return rows
}
