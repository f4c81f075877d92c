package settle

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Settlements returns the figures of each home that held a plan for an event, in order of home.
func (b *Book) Settlements(id protocol.EventID, held forecast.Held) []schema.Settlement {
	var all []schema.Settlement
	for _, s := range b.sheets {
		if a := s.account(id); a != nil {
			all = append(all, b.settlements(s, a, held)...)
		}
	}
	slices.SortStableFunc(all, func(a, b schema.Settlement) int { return cmp.Compare(a.Home, b.Home) })
	homes := all[:0]
	for _, device := range all {
		if last := len(homes) - 1; last >= 0 && homes[last].Home == device.Home {
			addDevice(&homes[last], device)
		} else {
			homes = append(homes, device)
		}
	}
	return homes
}

// settlements returns a figure for each device that served the event.
func (b *Book) settlements(s *sheet, a *account, held forecast.Held) (devices []schema.Settlement) {
	estimated := b.draft(s, a, held, map[*entry]row{}).rows
	for _, e := range s.entries {
		r, found := estimated[e]
		if i := slices.IndexFunc(e.rows, func(r row) bool { return r.event == a.ID }); !found && i >= 0 {
			r = e.rows[i]
		}
		if r.served {
			devices = append(devices, schema.Settlement{
				Event: a.ID, Home: e.home, Transformer: e.transformer,
				BaselineKWh: float64(r.baseline) / perKWh, ActualKWh: float64(r.actual) / perKWh,
				ReductionKWh: float64(r.baseline-r.actual) / perKWh, ReboundKWh: float64(r.rebound) / perKWh,
				Overrode: r.overrode, Unconfirmed: r.estimated, Final: a.final,
			})
		}
	}
	return devices
}

func addDevice(home *schema.Settlement, device schema.Settlement) {
	home.BaselineKWh += device.BaselineKWh
	home.ActualKWh += device.ActualKWh
	home.ReductionKWh += device.ReductionKWh
	home.ReboundKWh += device.ReboundKWh
	home.Overrode = home.Overrode || device.Overrode
	home.Unconfirmed = home.Unconfirmed || device.Unconfirmed
	home.Final = home.Final && device.Final
}
