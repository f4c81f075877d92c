package settle

import (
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
	// After means that this was after the cut. The home's row stays where it was.
	After bool `json:",omitempty"`
	// Terms is nil if its reduction is a credit already. Otherwise that is as measured, and Join credits the home as a whole.
	Terms *Terms `json:",omitempty"`
}

// Settlements returns the figures of each home that held a plan for an event, in order of home. A home
// that has moved may have figures in other shards too, so it comes as parts instead, for Join.
// A row has a feeder only if it is final, and then not always.
func (b *Book) Settlements(id protocol.EventID, held forecast.Held) (homes []schema.Settlement, moved []Part) {
	movers := map[string]bool{}
	for _, s := range b.sheets {
		unpaid := s.account(id) != nil && !s.account(id).credited
		for _, e := range s.entries {
			if e.since != 0 || e.left != 0 || e.roams && unpaid {
				movers[e.home] = true
			}
		}
	}
	var parts []Part
	claims := b.claims(id, held)
	pools := poolsOf(claims)
	for _, c := range claims {
		if c.Terms != nil && !c.account.final {
			c.Terms.Share = pools[c.account].share()
		}
		if movers[c.Home] {
			moved = append(moved, c.Part)
		} else {
			parts = append(parts, c.Part)
		}
	}
	if slices.ContainsFunc(claims, func(c claim) bool { return c.row.leftOut }) {
		stratumMeans(claims, Join(parts), movers) // the parts share their terms with the claims
	}
	return Join(parts), moved
}

// claims returns an event's parts in every section.
func (b *Book) claims(id protocol.EventID, held forecast.Held) (all []claim) {
	for _, s := range b.sheets {
		a := s.account(id)
		if a == nil || a.Void {
			continue
		}
		claims := b.claimsIn(s, a, held)
		if !a.final || a.pooled {
			all = append(all, claims...)
			continue
		}
		credit := creditBySection
		if a.credited {
			credit = asMeasured
		}
		for _, part := range credit(claims) {
			part.Terms = nil
			all = append(all, claim{Part: part, account: a})
		}
	}
	return all
}

func (b *Book) claimsIn(s *sheet, a *account, held forecast.Held) (claims []claim) {
	d := b.draft(s, a, held, true)
	for _, e := range s.entries {
		found := d.row(e, a.ID)
		if found == nil || !a.measures(e) {
			continue
		}
		r := *found
		if !a.final && b.now.Minute() > a.Start {
			r.judge(&a.Event, b.roll.Facts(e.slot).Episodes, b.roll.Role(e.slot, a.ID))
		}
		part := r.part(e, a)
		// A new owner has yet to take up a stay whose beginning was not saved.
		if b.roll != nil && e.passedOn && b.latest(e.slot) == e && max(e.at.Minute(), r.through) < a.until() {
			part.Final = false
		}
		claims = append(claims, claim{Part: part, row: r, account: a})
	}
	return claims
}

func (r *row) part(e *entry, a *account) Part {
	terms := &Terms{Device: e.device, Void: r.void(), Freed: r.freed, Gave: r.gave, Chose: r.overrode || r.raised || r.basis == byEstimate && r.frozen.minutes > 0 || r.basis == byHouseMeter, Share: a.share}
	terms.Presumed, terms.LeftOut, terms.Excused = r.presumed && a.Holds, r.leftOut, r.leftOut && (r.excused || r.freed)
	terms.Doubt, terms.Less, terms.More = r.stake(a)
	byCut := a.byCut || !a.final
	terms.Idle = byCut && e.from >= a.End.Start() && r.brought == nil && !r.adopted
	return Part{Served: r.served && !r.late, Since: e.since, After: byCut && e.since >= a.End.Start(), Terms: terms, Settlement: schema.Settlement{
		Event: r.event, Home: e.home, Transformer: e.transformer, Feeder: a.feederOf(e.transformer),
		BaselineKWh: float64(r.baseline) / perKWh, ActualKWh: float64(r.actual) / perKWh, OtherEventsKWh: float64(r.elsewhere) / perKWh,
		ReductionKWh: float64(r.baseline-r.actual-r.elsewhere) / perKWh, ReboundKWh: float64(r.rebound) / perKWh,
		RestsOn: r.restsOn(a), Overrode: r.overrode, Unconfirmed: r.estimated, Final: a.final && !a.uncommitted,
	}}
}

// Join returns one row for each home in which some device served, or that was left out, in order of home. It is the whole
// home's, as the event's report counts it, under the transformer that it was last behind in the cut. Join reorders the parts.
func Join(parts []Part) (homes []schema.Settlement) {
	slices.SortStableFunc(parts, func(a, b Part) int { return comparePart(&a, &b) })
	for len(parts) > 0 {
		home := Part{Settlement: schema.Settlement{Event: parts[0].Event, Home: parts[0].Home, Final: true}}
		all := parts
		for ; len(parts) > 0 && parts[0].Home == home.Home; parts = parts[1:] {
			if home.add(&parts[0]); parts[0].Terms == nil {
				home.ReductionKWh += parts[0].ReductionKWh
			}
		}
		own := all[:len(all)-len(parts)]
		measured := figureOf(own)
		if measured.gave {
			home.PooledKWh = measured.kWh - measured.credit()
		}
		home.ReductionKWh += measured.credit()
		home.UnearnedKWh = tidy(home.BaselineKWh - home.ActualKWh - home.OtherEventsKWh - home.PooledKWh - home.ReductionKWh)
		mean, leftOut := leftOutCredit(own)
		if leftOut = leftOut && !home.Served; leftOut {
			home.ReductionKWh, home.HoldoutKWh, home.RestsOn = mean, mean, schema.RestsOnStratumMean
		}
		if hold(&home.Settlement, own); !home.Final {
			home.Feeder = ""
		}
		listed := func(p Part) bool { return p.Served && (p.Terms == nil || !p.Terms.Presumed) }
		if leftOut || home.Served && (home.HeldFor != "" || slices.ContainsFunc(own, listed)) {
			homes = append(homes, home.Settlement)
		}
	}
	return homes
}

// tidy drops what rounding leaves of a difference of kWh.
func tidy(kWh float64) float64 {
	if max(kWh, -kWh) < 1e-4 {
		return 0
	}
	return kWh
}

func (p *Part) add(later *Part) {
	if !later.After || p.Transformer == "" {
		p.Transformer, p.Feeder = later.Transformer, later.Feeder
	}
	p.BaselineKWh += later.BaselineKWh
	p.ActualKWh += later.ActualKWh
	p.OtherEventsKWh += later.OtherEventsKWh
	p.ReboundKWh += later.ReboundKWh
	p.RestsOn = p.RestsOn.With(later.RestsOn)
	p.Served = p.Served || later.Served
	p.Overrode = p.Overrode || later.Overrode
	p.Unconfirmed = p.Unconfirmed || later.Unconfirmed
	p.Final = p.Final && later.Final
}
