package owner

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
)

// releasing is a thermostat that the proposal with some number frees.
type releasing struct {
	slot     grid.Slot
	proposal uint64
}

// releaseHolds reports whether the next proposal may take a home's timed holds away. They need room in the simulated load, as those of an opt-out do.
// The ledger alone counts homes that have caught up at their mean draw, though those that were freed together go on to cycle together.
func (o *Owner) releaseHolds(home *shard.Home, force bool) bool {
	index := home.Behind()
	t, street := &o.transformers[index], o.street(index)
	t.releasing = slices.DeleteFunc(t.releasing, func(r releasing) bool { return !o.onItsWay(r.proposal) })
	var freed []releasing
	for _, slot := range home.Devices {
		if a := o.state.Account(slot); a == nil || !a.MayHaveHold() {
			continue
		}
		if !force && !street.EndsHold(slot, street.Now) {
			return false
		}
		freed = append(freed, releasing{slot, o.proposed + 1})
	}
	t.releasing = append(t.releasing, freed...)
	return true
}

func (o *Owner) isReleasing(index int32, slot grid.Slot) bool {
	return slices.ContainsFunc(o.transformers[index].releasing, func(r releasing) bool { return r.slot == slot && o.onItsWay(r.proposal) })
}

// onItsWay reports whether a proposal is being made, or has yet to be applied or dropped.
func (o *Owner) onItsWay(number uint64) bool {
	return number > o.proposed || slices.ContainsFunc(o.proposals, func(p proposal) bool { return p.number == number })
}
