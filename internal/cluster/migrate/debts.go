package migrate

import (
	"northmere.example/rebound/internal/cluster/migrate/format3/ledger"
	"northmere.example/rebound/internal/cluster/migrate/format3/shard"
	"northmere.example/rebound/protocol"
)

// assumeDebts fills in what each device owes. Earlier releases forgot a plan once it was replaced,
// so a device is taken to have had no turn in those minutes of its cuts that its plans no longer show.
func assumeDebts(s *shard.State) {
	for _, t := range s.Transformers {
		for i := range t.Ledger.Accounts {
			a := &t.Ledger.Accounts[i]
			if len(a.Plans) == 0 || len(a.Plans[0].Caps) == 0 || int(a.Slot) >= len(s.Devices) {
				continue
			}
			a.Nameplate, a.OwedAt = ledger.NameplateOf(&s.Devices[a.Slot].Device), a.Plans[0].Caps[0].From
			var discharge protocol.Watts
			if a.Nameplate.Battery {
				discharge = a.Nameplate.Rated
			}
			debt := a.Debt(a.Normal, a.OwedAt)
			for _, id := range a.Plans[0].Events {
				if e := s.Event(id); e != nil {
					debt.Hold(0, discharge, max(0, min(e.End, a.OwedAt)-e.Start))
				}
			}
			a.Owed = debt.Owed()
		}
	}
}
