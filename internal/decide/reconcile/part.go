package reconcile

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// part is a run of a plan's minutes in which its device should have more than it does.
type part struct {
	shard.Excess
	// hastened means that its cut is withdrawn already, and only its recovery could be sooner.
	hastened bool
	// amends means that no cut was withdrawn. It may have lost turns, and no planner will give it others, or end its plan before it is cold.
	amends bool
}

// parts returns those of each account's newest plan, in the order in which they end.
func (r *Reconciler) parts() [][]part {
	parts := make([][]part, len(r.ledger.Accounts))
	for i := range parts {
		old, slot := r.changeable(i), r.ledger.Accounts[i].Slot
		if old == nil {
			continue
		}
		for _, excess := range r.State.Excesses(nil, slot, old, r.Now) {
			parts[i] = r.merge(parts[i], i, part{Excess: excess})
		}
		if len(parts[i]) > 0 && parts[i][0].Excluded {
			parts[i] = parts[i][:1]
			continue
		}
		for _, excess := range r.State.Hastened(nil, slot, old, r.Now) {
			parts[i] = r.merge(parts[i], i, part{Excess: excess, hastened: true})
		}
		if len(parts[i]) == 0 && r.unattended && r.State.Yields(&r.ledger.Accounts[i], r.Now) {
			parts[i] = append(r.gaps(i, old), amends(max(old.CutEnd, r.origin()), ledger.Never))
		}
		slices.SortStableFunc(parts[i], func(a, b part) int { return cmp.Or(cmp.Compare(a.Until, b.Until), cmp.Compare(b.From, a.From)) })
	}
	return parts
}

func amends(from, until protocol.Minute) part {
	return part{Excess: shard.Excess{From: from, Until: until}, hastened: true, amends: true}
}

// gaps returns the parts between a plan's cuts, in which its heater can be given back the turns that it has lost.
func (r *Reconciler) gaps(account int, plan *protocol.Plan) (gaps []part) {
	a := &r.ledger.Accounts[account]
	if a.Nameplate.Battery || r.starved {
		return nil
	}
	var cuts []*shard.Event
	for _, id := range plan.Events {
		if e := r.State.Event(id); e != nil && e.Start < e.End {
			cuts = append(cuts, e)
		}
	}
	slices.SortFunc(cuts, func(a, b *shard.Event) int { return cmp.Compare(a.Start, b.Start) })
	from := r.originFor(a)
	for i, e := range cuts {
		if i > 0 && from < e.Start && !shard.Untouched(a, plan, from, r.Now) {
			gaps = append(gaps, amends(from, e.Start))
		}
		from = max(from, e.End)
	}
	return gaps
}

// merge adds a part to an account's, or widens the one that ends with it. A home that will have recovered by the later of the two can be spared that whole, so they stay apart.
func (r *Reconciler) merge(parts []part, account int, p part) []part {
	a := &r.ledger.Accounts[account]
	untouched := func(p part) bool { return shard.Untouched(a, a.Newest(), max(p.From, r.origin()), r.Now) }
	i := slices.IndexFunc(parts, func(other part) bool {
		return other.Until == p.Until && other.Shared == p.Shared && (other.Excluded || untouched(other) == untouched(p))
	})
	if i < 0 {
		return append(parts, p)
	}
	parts[i].From, parts[i].Supply = min(parts[i].From, p.From), min(parts[i].Supply, p.Supply)
	return parts
}
