package settle

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Part is one device's figures for one stay behind a transformer.
type Part struct {
	schema.Settlement
	// Served means that it held a plan for the event.
	Served bool
	// Since is when it moved there, or zero.
	Since protocol.Instant
}

// Settlements returns the figures of each home that held a plan for an event, in order of home. A home
// that has moved may have figures in other shards too, so it comes as parts instead, for Join.
func (b *Book) Settlements(id protocol.EventID, held forecast.Held) (homes []schema.Settlement, moved []Part) {
	var parts []Part
	movers := map[string]bool{}
	for _, s := range b.sheets {
		a := s.account(id)
		if a == nil {
			continue
		}
		estimated := b.draft(s, a, held, map[*entry]row{}).rows
		var claims []claim
		for _, e := range s.entries {
			r, found := estimated[e]
			if i := slices.IndexFunc(e.rows, func(r row) bool { return r.event == id }); !found && i >= 0 {
				r, found = e.rows[i], true
			}
			if e.since != 0 || e.left != 0 {
				movers[e.home] = true
			}
			if found && a.measures(e) {
				claims = append(claims, claim{Part: r.part(e, a.final), row: r})
			}
		}
		if a.credited {
			parts = append(parts, asMeasured(claims)...)
		} else {
			parts = append(parts, credit(claims)...)
		}
	}
	parts = slices.DeleteFunc(parts, func(p Part) bool {
		if movers[p.Home] {
			moved = append(moved, p)
		}
		return movers[p.Home]
	})
	return Join(parts), moved
}

func (r *row) part(e *entry, final bool) Part {
	return Part{Served: r.served, Since: e.since, Settlement: schema.Settlement{
		Event: r.event, Home: e.home, Transformer: e.transformer,
		BaselineKWh: float64(r.baseline) / perKWh, ActualKWh: float64(r.actual) / perKWh,
		ReductionKWh: float64(r.baseline-r.actual-r.elsewhere) / perKWh, ReboundKWh: float64(r.rebound) / perKWh,
		Overrode: r.overrode, Unconfirmed: r.estimated, Final: final,
	}}
}

// Join returns one row for each home in which some device served, in order of home. It is the whole
// home's, as the event's report counts it, under the transformer that it was last behind. Join reorders the parts.
func Join(parts []Part) (homes []schema.Settlement) {
	slices.SortStableFunc(parts, func(a, b Part) int { return cmp.Or(cmp.Compare(a.Home, b.Home), cmp.Compare(a.Since, b.Since)) })
	for len(parts) > 0 {
		home := parts[0]
		for parts = parts[1:]; len(parts) > 0 && parts[0].Home == home.Home; parts = parts[1:] {
			home.add(&parts[0])
		}
		if home.Served {
			homes = append(homes, home.Settlement)
		}
	}
	return homes
}

func (p *Part) add(later *Part) {
	p.Transformer = later.Transformer
	p.BaselineKWh += later.BaselineKWh
	p.ActualKWh += later.ActualKWh
	p.ReductionKWh += later.ReductionKWh
	p.ReboundKWh += later.ReboundKWh
	p.Served = p.Served || later.Served
	p.Overrode = p.Overrode || later.Overrode
	p.Unconfirmed = p.Unconfirmed || later.Unconfirmed
	p.Final = p.Final && later.Final
}
