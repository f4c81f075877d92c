package owner

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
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
			o.sectionWith(slot).savedAt = 0
		}
	}
}

func (o *Owner) sectionWith(slot grid.Slot) *section {
	return o.sections[o.state.Transformers[o.state.Devices[slot].Transformer].Section]
}

// LateModel is the saved model of a device that has left for another shard. It is taken there only if the device came without it.
type LateModel struct {
	Home, Device string
	Model        []byte
}

// keepLateModels keeps those that a save has. Whether a stand-in let them go is known only where they went.
func (o *Owner) keepLateModels(saved *forecast.Saved) {
	left := func(slot grid.Slot) bool {
		if int(slot) >= len(o.state.Devices) || o.state.Devices[slot].Standing != shard.Gone {
			return false
		}
		home := o.state.FindHome(o.state.Devices[slot].Home)
		return home != nil && home.Left != 0
	}
	for slot, model := range saved.Devices(left) {
		o.lateModels = append(o.lateModels, LateModel{o.state.Devices[slot].Home, o.state.Devices[slot].ID, model})
	}
}

// offerLateModels returns the next few. Nothing acknowledges them, so each is offered again and again for a while.
func (o *Owner) offerLateModels() []LateModel {
	const most, offeredFor = 256, protocol.Hour
	if o.elapsed(o.started, offeredFor) || !o.state.Level.Has(wire.Format8) {
		o.lateModels = nil
	}
	n := min(most, len(o.lateModels))
	offered := slices.Clone(o.lateModels[:n])
	o.lateModels = append(o.lateModels[n:], offered...)
	return offered
}

func (o *Owner) takeLateModels(models []LateModel) {
	for _, l := range models {
		if slot, _, here := o.state.Lookup(l.Device); here {
			taken, err := o.models.TakeLateModel(slot, l.Model)
			if o.modelsLost = cmp.Or(o.modelsLost, err); taken {
				o.sectionWith(slot).modelsDue = true
			}
		}
	}
}
