package settle

import (
	"cmp"
	"slices"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// A home that was left out earns the mean of its stratum. A home stays in the stratum that it had at the draw, wherever it moves
// and whatever its feeder is called, so the means are taken over all shards.

// Stratum is the homes of one section that had the same equipment. The zero value stands for those that were in no draw.
type Stratum struct {
	Section   string `wire:"1" json:",omitempty"`
	Equipment string `wire:"2" json:",omitempty"`
}

// Place is where the draw had a home.
type Place struct {
	Stratum `wire:"1"`
	// Drawn says that the lot fell on it, so that it is no part of the mean.
	Drawn bool `wire:"2" json:",omitempty"`
}

// StratumSum adds up the credits above zero of a stratum's homes, planned or not. It leaves out those that were drawn, and kWh that are held.
type StratumSum struct {
	Stratum
	Homes int
	KWh   float64
}

// AwaitsStrata reports whether a section measures an event, and has yet to be told its homes' strata.
func (b *Book) AwaitsStrata(id protocol.EventID, feeder string) bool {
	a := b.account(id, feeder)
	return a != nil && !a.final && a.Stores && a.strata() == nil
}

// SetStrata gives a section that awaits them the homes from which its holdout was drawn.
func (b *Book) SetStrata(id protocol.EventID, feeder string, f *Freezing) {
	f.sort()
	b.account(id, feeder).drawn, b.sheet(feeder).unsaved = &f.sample, true
}

// strata returns the homes of an account's draw, or nil. Its sample serves if that was frozen first, and before level 8.
func (a *account) strata() *sample { return cmp.Or(a.drawn, a.sample) }

func (a *account) placeOf(home string) Place {
	h := a.strata().find(home)
	if h == nil {
		return Place{}
	}
	return Place{Stratum{a.Feeder, a.strata().strata[h.stratum]}, h.place > 0}
}

// vacated returns an empty part for each home of an account's draw that has no figures there. That ties its figures elsewhere to its stratum.
func (a *account) vacated(measured func(home string) bool) (parts []Part) {
	for i := 0; a.stores() && a.strata() != nil && i < len(a.strata().homes); i++ {
		if home := a.strata().homes[i].home; !measured(home) {
			parts = append(parts, Part{Settlement: schema.Settlement{Event: a.ID, Home: home, Final: a.final && !a.uncommitted}, Place: a.placeOf(home)})
		}
	}
	return parts
}

// Strata has a sum for each stratum, in order.
type Strata []StratumSum

// Strata counts the homes in each stratum of an event in this shard. Their rows have yet to be added.
func (b *Book) Strata(id protocol.EventID) (all Strata) {
	for _, s := range b.sheets {
		a := s.account(id)
		if a == nil || a.Void || a.strata() == nil {
			continue
		}
		for _, h := range a.strata().homes {
			if h.place == 0 {
				all.Add(StratumSum{Stratum: Stratum{a.Feeder, a.strata().strata[h.stratum]}, Homes: 1})
			}
		}
	}
	return all
}

// Add adds to a stratum's sum.
func (all *Strata) Add(more StratumSum) {
	i, found := slices.BinarySearchFunc(*all, more.Stratum, func(sum StratumSum, s Stratum) int {
		return cmp.Or(cmp.Compare(sum.Section, s.Section), cmp.Compare(sum.Equipment, s.Equipment))
	})
	if !found {
		*all = slices.Insert(*all, i, StratumSum{Stratum: more.Stratum})
	}
	(*all)[i].Homes, (*all)[i].KWh = (*all)[i].Homes+more.Homes, (*all)[i].KWh+more.KWh
}

// AddRow takes a row that has been neither scaled nor ruled on.
func (all *Strata) AddRow(row *Row) {
	if !row.counts() {
		return
	}
	more := StratumSum{Stratum: row.Stratum, KWh: max(row.ReductionKWh, 0)}
	if row.Stratum == (Stratum{}) { // no draw has counted it
		more.Homes = 1
	}
	all.Add(more)
}

// counts reports whether a row is a part of its stratum's mean.
func (r *Row) counts() bool { return !r.Drawn && r.RestsOn != schema.RestsOnStratumMean }

// Means pays the homes that were left out.
type Means map[Stratum]*mean

// mean is the sums of a stratum. With no equipment it is a whole section's, and with no section the whole event's.
type mean struct {
	homes        int
	kWh, heldKWh float64
	heldFor      schema.Doubt
	ruling       schema.Answer
}

// within returns the means that a stratum is a part of, nearest first.
func (s Stratum) within() []Stratum { return slices.Compact([]Stratum{s, {Section: s.Section}, {}}) }

func (m Means) each(s Stratum, change func(*mean)) {
	for _, whole := range s.within() {
		if m[whole] == nil {
			m[whole] = new(mean)
		}
		change(m[whole])
	}
}

// Means returns the strata's, with their credits scaled by a factor.
func (all Strata) Means(by float64) Means {
	m := Means{}
	for _, sum := range all {
		m.each(sum.Stratum, func(to *mean) { to.homes, to.kWh = to.homes+sum.Homes, to.kWh+by*sum.KWh })
	}
	return m
}

// AddHeld takes a held row, and what rulings have made of it.
func (m Means) AddHeld(held *Row, ruled *schema.Settlement) {
	if !held.counts() {
		return
	}
	m.each(held.Stratum, func(to *mean) {
		to.kWh, to.heldKWh = to.kWh+max(ruled.ReductionKWh, 0)-max(held.ReductionKWh, 0), to.heldKWh+ruled.HeldKWh
		to.heldFor, to.ruling = cmp.Or(to.heldFor, ruled.HeldFor), cmp.Or(to.ruling, ruled.Ruling)
	})
}

// Pay returns the row of a home that was left out. It is held for as long as any row of its stratum is.
func (m Means) Pay(leftOut *Row) schema.Settlement {
	row := leftOut.Settlement
	row.ReductionKWh, row.HoldoutKWh = 0, 0
	for _, s := range leftOut.within() {
		if sum := m[s]; sum != nil && sum.homes > 0 && !leftOut.Excused {
			// If another event cut it after all, that one pays for those kWh.
			earns := func(kWh float64) float64 { return max(kWh/float64(sum.homes)-leftOut.PaidElsewhere, 0) }
			sure := earns(sum.kWh)
			row.ReductionKWh, row.HoldoutKWh, row.HeldKWh, row.HeldFor = sure, sure, earns(sum.kWh+sum.heldKWh)-sure, sum.heldFor
			if row.Final = row.Final && row.HeldFor == ""; row.HeldFor == "" {
				row.Ruling = sum.ruling
			}
			break
		}
	}
	return row
}
