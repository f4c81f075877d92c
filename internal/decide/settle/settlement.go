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
	schema.Settlement `wire:"1"`
	// Served means that it held a plan for the event.
	Served bool `wire:"2"`
	// Since is when it moved there, or zero.
	Since protocol.Instant `wire:"3"`
	// After means that this was after the cut. The home's row stays where it was.
	After bool `wire:"4" json:",omitempty"`
	// Terms is nil if its reduction is a credit already. Otherwise that is as measured, and Join credits the home as a whole.
	Terms *Terms `wire:"5" json:",omitempty"`
	Place `wire:"6"`
}

// Row is a home's settlement, before the event's holdout and rulings have a say.
type Row struct {
	schema.Settlement
	Place
	// Excused says that it was left out, and would have had no part in the event anyway.
	Excused bool `json:",omitempty"`
	// PaidElsewhere is the sum of its parts' terms.
	PaidElsewhere float64 `json:",omitempty"`
}

// Apart reports whether a row depends on others, or on a ruling.
func (r *Row) Apart() bool { return r.HeldFor != "" || r.RestsOn == schema.RestsOnStratumMean }

// Settlements is Rows, in the API's terms.
func (b *Book) Settlements(id protocol.EventID, held forecast.Held) (homes []schema.Settlement, moved []Part) {
	rows, moved := b.Rows(id, held)
	return Settlements(rows), moved
}

// Settlements puts rows in the API's terms.
func Settlements(rows []Row) (homes []schema.Settlement) {
	for i := range rows {
		homes = append(homes, rows[i].Settlement)
	}
	return homes
}

// Rows returns the figures of each home that held a plan for an event or was left out, in order of home. A home
// that has moved may have figures in other shards too, so it comes as parts instead, for Join.
// A row has a feeder only if it is final, and then not always.
func (b *Book) Rows(id protocol.EventID, held forecast.Held) (homes []Row, moved []Part) {
	var claims []claim
	if slices.ContainsFunc(b.sheets, func(s *sheet) bool { return s.account(id) != nil && s.account(id).stored == nil }) {
		claims = b.claims(id, held)
	}
	movers, pools, byAccount := b.movers(id), poolsOf(claims), map[*account][]claim{}
	for _, c := range claims {
		if c.Terms != nil && !c.account.final {
			c.Terms.Share, c.Terms.HeldShare = pools[c.account].sure.share(), pools[c.account].held.share()
		}
		byAccount[c.account] = append(byAccount[c.account], c)
	}
	if slices.ContainsFunc(claims, func(c claim) bool { return c.row.leftOut && !c.account.stores() }) {
		var stayed []Part
		for _, c := range claims {
			if !movers[c.Home] {
				stayed = append(stayed, c.Part)
			}
		}
		stratumMeans(claims, Join(stayed), movers) // the parts share their terms with the claims
	}
	for _, s := range b.sheets {
		var rows []Row
		var parts []Part
		switch a := s.account(id); {
		case a == nil || a.Void:
		case a.stored != nil:
			rows, parts = b.storedRows(s, a)
		default:
			rows, parts = s.divide(a, byAccount[a], movers)
		}
		homes, moved = append(homes, rows...), append(moved, parts...)
	}
	slices.SortStableFunc(homes, func(a, b Row) int { return cmp.Compare(a.Home, b.Home) })
	slices.SortStableFunc(moved, func(a, b Part) int { return comparePart(&a, &b) })
	// A stay that began after its home's row was stored has no say in it.
	moved = slices.DeleteFunc(moved, func(p Part) bool {
		_, has := slices.BinarySearchFunc(homes, p.Home, func(r Row, home string) int { return cmp.Compare(r.Home, home) })
		return has
	})
	return homes, moved
}

// movers returns the homes that may have figures for an event in more than one section.
func (b *Book) movers(id protocol.EventID) map[string]bool {
	movers := map[string]bool{}
	for _, s := range b.sheets {
		a := s.account(id)
		for _, e := range s.entries {
			if e.since != 0 || e.left != 0 || e.roams && a != nil && !a.credited {
				movers[e.home] = true
			}
		}
	}
	return movers
}

// divide joins an account's claims into rows, but for those of movers.
func (s *sheet) divide(a *account, claims []claim, movers map[string]bool) (homes []Row, moved []Part) {
	stayed := make([]Part, 0, len(claims))
	measured := make(map[string]bool, len(claims))
	for _, c := range claims {
		if measured[c.Home] = true; movers[c.Home] {
			moved = append(moved, c.Part)
		} else {
			stayed = append(stayed, c.Part)
		}
	}
	stays := func(home string) bool { return measured[home] || !movers[home] && len(s.staysOf(home)) > 0 }
	return JoinRows(stayed), append(moved, a.vacated(stays)...)
}

// claims returns an event's parts in every section.
func (b *Book) claims(id protocol.EventID, held forecast.Held) []claim {
	var bySheet [][]claim // a claim is large, so each is copied once
	for _, s := range b.sheets {
		a := s.account(id)
		if a == nil || a.Void {
			continue
		}
		claims := b.claimsIn(s, a, held)
		if !a.final || a.pooled {
			bySheet = append(bySheet, claims)
			continue
		}
		credit := creditBySection
		if a.credited {
			credit = asMeasured
		}
		var credited []claim
		for _, part := range credit(claims) {
			part.Terms = nil
			credited = append(credited, claim{Part: part, account: a})
		}
		bySheet = append(bySheet, credited)
	}
	return slices.Concat(bySheet...)
}

func (b *Book) claimsIn(s *sheet, a *account, held forecast.Held) (claims []claim) {
	d := b.draft(s, a, held, true)
	claims = slices.Grow(claims, len(s.entries))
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
		part.Final = part.Final && !b.awaitsNextStay(e, a)
		claims = append(claims, claim{Part: part, row: r, account: a})
	}
	return claims
}

// cameAfter reports whether a stay began after the cut, so that its home is listed where it was before.
func (a *account) cameAfter(e *entry) bool { return (a.byCut || !a.final) && e.since >= a.End.Start() }

// awaitsNextStay reports whether a new owner has yet to take up a device's next stay in an event, whose beginning was not saved.
func (b *Book) awaitsNextStay(e *entry, a *account) bool {
	r := e.findRow(a.ID)
	return r != nil && b.roll != nil && e.passedOn && b.latest(e.slot) == e && max(e.at.Minute(), r.through) < a.until()
}

func (r *row) part(e *entry, a *account) Part {
	terms := &Terms{Device: e.device, Void: r.void(), Freed: r.freed, Gave: r.gave, Chose: r.overrode || r.raised || r.basis == byEstimate && r.frozen.minutes > 0 || r.basis == byHouseMeter, Share: a.share}
	terms.Presumed, terms.LeftOut, terms.Excused = r.presumed && a.Holds, r.leftOut, r.leftOut && (r.excused || r.freed)
	terms.Doubt, terms.Less, terms.More = r.stake(a)
	terms.Apart, terms.HeldShare = a.stores(), a.heldShare
	if r.leftOut && r.capped > 0 {
		terms.PaidElsewhere = float64(r.elsewhere) / perKWh
	}
	terms.Idle = (a.byCut || !a.final) && e.from >= a.End.Start() && r.brought == nil && !r.adopted
	return Part{Served: r.served && !r.late, Since: e.since, After: a.cameAfter(e), Terms: terms, Place: a.placeOf(e.home), Settlement: schema.Settlement{
		Event: r.event, Home: e.home, Transformer: e.transformer, Feeder: a.feederOf(e.transformer),
		BaselineKWh: float64(r.baseline) / perKWh, ActualKWh: float64(r.actual) / perKWh, OtherEventsKWh: float64(r.elsewhere) / perKWh,
		ReductionKWh: float64(r.baseline-r.actual-r.elsewhere) / perKWh, ReboundKWh: float64(r.rebound) / perKWh,
		RestsOn: r.restsOn(a), Overrode: r.overrode, Unconfirmed: r.estimated, Final: a.final && !a.uncommitted,
	}}
}

// Join is JoinRows, in the API's terms.
func Join(parts []Part) []schema.Settlement { return Settlements(JoinRows(parts)) }

// JoinRows returns one row for each home in which some device served, or that was left out, in order of home. It is the whole
// home's, as the event's report counts it, under the transformer that it was last behind in the cut. It reorders the parts.
func JoinRows(parts []Part) (homes []Row) {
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
		measured, doubt := figureOf(own), doubtApart(own)
		home.ActualKWh += measured.held
		if measured.gave {
			home.PooledKWh = measured.kWh - measured.credit()
		}
		home.ReductionKWh += measured.credit()
		home.UnearnedKWh = tidy(home.BaselineKWh - home.ActualKWh - home.OtherEventsKWh - home.PooledKWh - home.ReductionKWh)
		mean, leftOut, excused := leftOutCredit(own)
		if leftOut = leftOut && !home.Served; leftOut {
			home.ReductionKWh, home.HoldoutKWh, home.RestsOn = mean, mean, schema.RestsOnStratumMean
		}
		if doubt == "" {
			hold(&home.Settlement, own)
		} else if !leftOut {
			holdApart(&home.Settlement, &measured, doubt)
		}
		if !home.Final {
			home.Feeder = ""
		}
		listed := func(p Part) bool { return p.Served && (p.Terms == nil || !p.Terms.Presumed) }
		if leftOut || home.Served && (home.HeldFor != "" || slices.ContainsFunc(own, listed)) {
			homes = append(homes, Row{home.Settlement, home.Place, leftOut && excused, paidElsewhere(own)})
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
	if p.Place = cmp.Or(p.Place, later.Place); later.Transformer != "" && (!later.After || p.Transformer == "") {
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
