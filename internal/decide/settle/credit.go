package settle

import (
	"cmp"
	"slices"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// A home's baseline is its mean, so its figure is out by wherever its thermostat was in its cycle, and may be negative though it did
// as it was asked. That luck is pooled: such a home gets nothing, and the others that obeyed give up as much between them, in proportion.
//
// The final rows of homes that moved, and all from before level 8, are read through this rule from the terms that they were concluded with.
// So a change to it needs a new term.

// Terms is how one part's figure counts towards its home's credit.
type Terms struct {
	Device string `wire:"1" json:",omitempty"`
	// Void means that none of the device's parts does: it ignored its plan. Freed means that none of the home's does: it was free from before the cut.
	Void  bool `wire:"2" json:",omitempty"`
	Freed bool `wire:"3" json:",omitempty"`
	// Gave says that a plan restrained the device, and Chose that its figure is not just luck, and so is not pooled.
	Gave  bool `wire:"4" json:",omitempty"`
	Chose bool `wire:"5" json:",omitempty"`
	// Idle says that the stay has none of the cut, so that the home is not pooled in its section.
	Idle bool `wire:"6" json:",omitempty"`
	// Share is what a pooled home keeps of its figure, in the part's section.
	Share float64 `wire:"7"`
	// Presumed says that the device is not on the roll, so that it gives its home a row only if that is held.
	Presumed bool `wire:"8" json:",omitempty"`
	// Doubt is what an operator must rule on, if anything. The part's figure is Less lower with one answer, and More higher with the other.
	Doubt schema.Doubt `wire:"9" json:",omitempty"`
	Less  float64      `wire:"10" json:",omitempty"`
	More  float64      `wire:"11" json:",omitempty"`
	// Apart says that Less is no part of the figure that is pooled. It has a pool of its own, of which the home keeps HeldShare.
	Apart     bool    `wire:"12" json:",omitempty"`
	HeldShare float64 `wire:"13" json:",omitempty"`
	// LeftOut says that the home is in the holdout, and is paid for that unless it was Excused from the event anyway. Mean is as stratumMeans gives it.
	LeftOut bool    `wire:"14" json:",omitempty"`
	Excused bool    `wire:"15" json:",omitempty"`
	Mean    float64 `wire:"-" json:",omitempty"`
	// PaidElsewhere is what other events count, of a device that they cut although this one left it out.
	PaidElsewhere float64 `wire:"16" json:",omitempty"`
}

// claim is a device's figures in one stay, as measured.
type claim struct {
	Part
	row     row
	account *account
}

// figure is what a home's devices did together, in all their stays.
type figure struct {
	kWh      float64 `wire:"1"`
	gave     bool    `wire:"2"`
	chose    bool    `wire:"3"`
	overrode bool    `wire:"4"`
	share    float64 `wire:"-"`
	// held is what is set apart from kWh until a ruling.
	held      float64 `wire:"-"`
	heldShare float64 `wire:"-"`
}

// figureOf takes one home's parts, in order of time.
func figureOf(parts []Part) (f figure) {
	doubt := doubtApart(parts)
	for i, p := range parts {
		if p.Terms == nil {
			continue
		}
		voids := func(other Part) bool {
			return other.Terms != nil && (other.Terms.Freed || other.Terms.Void && other.Terms.Device == p.Terms.Device && p.Terms.Device != "")
		}
		if !p.Terms.Idle || i == 0 {
			f.share, f.heldShare = p.Terms.Share, p.Terms.HeldShare
		}
		if !p.Terms.Void && !slices.ContainsFunc(parts, voids) {
			held := p.apart(doubt)
			f.kWh, f.held, f.gave = f.kWh+p.ReductionKWh-held, f.held+held, f.gave || p.Terms.Gave
			f.chose, f.overrode = f.chose || p.Terms.Chose, f.overrode || p.Overrode
		}
	}
	return f
}

func (f *figure) credit() float64 {
	switch {
	case !f.gave || f.kWh <= 0 && !f.overrode:
		return 0
	case f.chose:
		return f.kWh
	}
	return f.kWh * f.share
}

// pool sums the luck of one section's homes.
type pool struct{ gained, lost float64 }

func (p pool) share() float64 {
	if p.gained == 0 {
		return 1
	}
	return max(1-p.lost/p.gained, 0)
}

func (p pool) plus(kWh float64) pool { return pool{p.gained + max(kWh, 0), p.lost + max(-kWh, 0)} }

// pools are a section's. What is held is pooled apart, so that the rows add up to the report whichever way a ruling goes.
type pools struct{ sure, held pool }

// poolsOf pools each home in the section of its last stay in the cut. It reorders the claims.
func poolsOf(claims []claim) map[*account]pools {
	slices.SortStableFunc(claims, compareClaim)
	all := map[*account]pools{}
	for len(claims) > 0 {
		n := 1
		for n < len(claims) && claims[n].Home == claims[0].Home {
			n++
		}
		if home, in := wholeOf(claims[:n]); home.gave && !home.chose && in != nil {
			all[in] = pools{all[in].sure.plus(home.kWh), all[in].held.plus(home.held)}
		}
		claims = claims[n:]
	}
	return all
}

// wholeOf takes one home's claims in this shard, in order of time. It returns the home's figure in all shards so far,
// and the account that pools it, or nil if another shard's does.
func wholeOf(claims []claim) (whole figure, in *account) {
	var parts []Part
	var arrived protocol.Instant
	for _, c := range claims {
		if f := c.row.brought; f != nil {
			before := Part{Terms: &Terms{Gave: f.gave, Chose: f.chose}}
			before.ReductionKWh, before.Overrode = f.kWh, f.overrode
			parts, arrived = []Part{before}, c.Since
		}
	}
	var gone bool
	for _, c := range claims {
		if c.Terms == nil || c.Since < arrived {
			continue
		}
		if parts, gone = append(parts, c.Part), gone || c.row.handedOn; !c.Terms.Idle {
			in = c.account
		}
	}
	if gone {
		in = nil
	}
	return figureOf(parts), in
}

func compareClaim(a, b claim) int { return comparePart(&a.Part, &b.Part) }

func comparePart(a, b *Part) int {
	return cmp.Or(cmp.Compare(a.Home, b.Home), cmp.Compare(a.Since, b.Since))
}
