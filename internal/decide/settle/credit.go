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
// Final rows are read through this rule, from the terms that they were concluded with. A change to it needs a new mark in account.

// Terms is how one part's figure counts towards its home's credit.
type Terms struct {
	Device string `json:",omitempty"`
	// Void means that none of the device's parts does: it ignored its plan. Freed means that none of the home's does: it was free from before the cut.
	Void, Freed bool `json:",omitempty"`
	// Gave says that a plan restrained the device, and Chose that its figure is not just luck, and so is not pooled.
	Gave, Chose bool `json:",omitempty"`
	// Idle says that the stay has none of the cut, so that the home is not pooled in its section.
	Idle bool `json:",omitempty"`
	// Share is what a pooled home keeps of its figure, in the part's section.
	Share float64
	// Presumed says that the device is not on the roll, so that it gives its home a row only if that is held.
	Presumed bool `json:",omitempty"`
	// Doubt is what an operator must rule on, if anything. The part's figure is Less lower with one answer, and More higher with the other.
	Doubt      schema.Doubt `json:",omitempty"`
	Less, More float64      `json:",omitempty"`
	// LeftOut says that the home is in the holdout, and earns Mean unless it was Excused from the event anyway.
	LeftOut, Excused bool    `json:",omitempty"`
	Mean             float64 `json:",omitempty"`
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
}

// figureOf takes one home's parts, in order of time.
func figureOf(parts []Part) (f figure) {
	for i, p := range parts {
		if p.Terms == nil {
			continue
		}
		voids := func(other Part) bool {
			return other.Terms != nil && (other.Terms.Freed || other.Terms.Void && other.Terms.Device == p.Terms.Device && p.Terms.Device != "")
		}
		if !p.Terms.Idle || i == 0 {
			f.share = p.Terms.Share
		}
		if !p.Terms.Void && !slices.ContainsFunc(parts, voids) {
			f.kWh, f.gave = f.kWh+p.ReductionKWh, f.gave || p.Terms.Gave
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

// poolsOf pools each home in the section of its last stay in the cut. It reorders the claims.
func poolsOf(claims []claim) map[*account]pool {
	slices.SortStableFunc(claims, compareClaim)
	pools := map[*account]pool{}
	for len(claims) > 0 {
		n := 1
		for n < len(claims) && claims[n].Home == claims[0].Home {
			n++
		}
		if home, in := wholeOf(claims[:n]); home.gave && !home.chose && in != nil {
			pools[in] = pool{pools[in].gained + max(home.kWh, 0), pools[in].lost + max(-home.kWh, 0)}
		}
		claims = claims[n:]
	}
	return pools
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
