package owner

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/state/shard"
)

// withModels returns an update in which each home that is to leave has its devices' models.
func (o *Owner) withModels(u *shard.Update) *shard.Update {
	if !slices.ContainsFunc(u.Homes, func(h shard.HomeUpdate) bool { return h.Leave != 0 }) {
		return u
	}
	u = new(*u) // a request must stay as it is
	u.Homes = slices.Clone(u.Homes)
	for i := range u.Homes {
		leaving := &u.Homes[i]
		for _, d := range leaving.Devices {
			if slot, _, here := o.state.Lookup(d.ID); here && leaving.Leave != 0 {
				leaving.Learned = append(leaving.Learned, shard.Learned{Device: d.ID, Model: o.models.SaveDevice(slot), Unbooked: o.book.Hand(slot, o.now)})
			}
		}
	}
	return u
}

// takeModels takes up the models of devices that have arrived, and has them saved soon.
func (o *Owner) takeModels(learned []shard.Learned) {
	for _, l := range learned {
		if slot, _, here := o.state.Lookup(l.Device); here {
			o.modelsLost = cmp.Or(o.modelsLost, o.models.RestoreDevice(slot, l.Model))
			o.sections[o.state.Transformers[o.state.Devices[slot].Transformer].Section].savedAt = 0
		}
	}
}
