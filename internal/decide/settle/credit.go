package settle

import (
	"cmp"
	"slices"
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
	// Share is what a pooled home keeps of its figure, in the part's section.
	Share float64
}

// claim is a device's figures in one stay, as measured.
type claim struct {
	Part
	row     row
	account *account
}

// figure is what a home's devices did together, in all their stays.
type figure struct {
	kWh, share            float64
	gave, chose, overrode bool
}

// figureOf takes one home's parts, in order of time.
func figureOf(parts []Part) (f figure) {
	for _, p := range parts {
		if p.Terms == nil {
			continue
		}
		voids := func(other Part) bool {
			return other.Terms != nil && (other.Terms.Freed || other.Terms.Void && other.Terms.Device == p.Terms.Device && p.Terms.Device != "")
		}
		if f.share = p.Terms.Share; !p.Terms.Void && !slices.ContainsFunc(parts, voids) {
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

// poolsOf pools each home in the section of its last stay. It reorders the claims.
func poolsOf(claims []claim) map[*account]pool {
	slices.SortStableFunc(claims, func(a, b claim) int { return comparePart(&a.Part, &b.Part) })
	pools := map[*account]pool{}
	for parts := []Part(nil); len(claims) > 0; parts = parts[:0] {
		var last *account
		for id := claims[0].Home; len(claims) > 0 && claims[0].Home == id; claims = claims[1:] {
			if claims[0].Terms != nil {
				parts, last = append(parts, claims[0].Part), claims[0].account
			}
		}
		if home, p := figureOf(parts), pools[last]; home.gave && !home.chose {
			pools[last] = pool{p.gained + max(home.kWh, 0), p.lost + max(-home.kWh, 0)}
		}
	}
	return pools
}

func comparePart(a, b *Part) int {
	return cmp.Or(cmp.Compare(a.Home, b.Home), cmp.Compare(a.Since, b.Since))
}
