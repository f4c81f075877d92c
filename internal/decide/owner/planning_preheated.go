package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/reconcile"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
)

// easingOut reports whether homes may be taking turns because an event was cancelled once it had preheated them.
func (o *Owner) easingOut() bool {
	return slices.ContainsFunc(o.active, func(e *shard.Event) bool { return e.Cut().Empty() && e.PlansEnd > o.now.Minute() })
}

// easesOut reports whether a transformer has such a home. A cut that is over then has no say in how they leave.
func (o *Owner) easesOut(index int32) bool { return o.easingOut() && len(o.easingMarks(index)) > 0 }

// easingMarks returns a mark for each such device on a transformer.
func (o *Owner) easingMarks(index int32) (marks []mark) {
	accounts := o.state.Transformers[index].Ledger.Accounts
	for i := range accounts {
		if accounts[i].Departed {
			continue
		}
		if events := o.state.EasingOut(accounts[i].Slot, o.now.Minute()); events != nil {
			marks = append(marks, mark{Mark: reconcile.Mark{Slot: accounts[i].Slot, Events: events}})
		}
	}
	return marks
}

// cancelsPreheating reports whether a change to an event would cancel it, once it has begun to preheat a device's home.
func (o *Owner) cancelsPreheating(revised *shard.Order, account *ledger.Account) bool {
	from := o.state.WarmedFrom(account, o.state.Event(revised.Event))
	return revised.End <= revised.Start && from != 0 && from <= o.now.Minute()
}
