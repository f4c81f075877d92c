// Package holdout draws the homes that an event leaves out, and measures the event against them.
//
// A model of each house errs the same way in every house, so its error does not shrink as a fleet grows. That of a random sample does.
// The package is pure. See docs/holdout.md, and journal/the-holdout.md for what else was tried.
package holdout

import (
	"cmp"
	"hash/fnv"
	"math"
	"slices"
	"strings"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/schema"
)

const (
	// leastShare is left out at full depth, and up to mostShare where the ask leaves room. Neither passes mostHomes.
	leastShare, mostShare = 0.02, 0.1
	mostHomes             = 3000
	// fewestDrawn is what a draw aims at, since a few homes move or leave before the cut ends.
	fewestDrawn = schema.FewestLeftOut + 3
	// fewestUnits is how many whole transformers it takes to give a band.
	fewestUnits = 10
	// keptRoom is the share of a capacity that a wider draw leaves unasked, for steering and making up.
	keptRoom = 0.1
)

// Size is how large a share of an event's homes may be left out.
type Size struct {
	// Base is left out whatever is asked. A share between that and useful would prove nothing.
	Base, useful, most float64
}

// SizeFor returns the size for an event of so many homes, which are drawn so many at a time. Beside is the most homes of
// any event that shares its holdout, for whose sake it leaves out its share even if that is too few for itself.
func SizeFor(homes, beside int, atATime float64) Size {
	fewest := max(fewestDrawn, (fewestUnits+1)*atATime)
	bound := mostHomes / float64(max(homes, 1))
	size := Size{useful: fewest / float64(max(homes, 1)), most: min(mostShare, bound)}
	if leastShare*float64(max(homes, beside)) >= fewest {
		size.Base = min(leastShare, bound)
	}
	return size
}

// Share returns the share to leave out of homes that are asked for so much, and have a capacity with Base left out.
func (s Size) Share(ask, capacity float64) float64 {
	if share := min(s.Base+Room(ask, capacity), s.most); share >= s.useful {
		return max(share, s.Base)
	}
	return s.Base
}

// Room returns the share of its homes that a section with some capacity can do without, and still give an ask. It may be negative.
func Room(ask, capacity float64) float64 { return 1 - ask/((1-keptRoom)*max(capacity, 1)) }

// Stratum names a home's equipment, as "battery+heat_pump_with_strips".
func Stratum(devices []*grid.Device) string {
	names := make([]string, len(devices))
	for i, d := range devices {
		if names[i] = d.Kind.String(); d.Strips > 0 {
			names[i] += "_with_strips"
		}
	}
	slices.Sort(names)
	return strings.Join(slices.Compact(names), "+")
}

// Unit is what is drawn at a time: a home, or under protection a transformer's homes.
type Unit struct {
	ID, Stratum string
	Homes       []string
	// Times is how often it has been left out before.
	Times int
	// Barred means that an event beside this one uses it. It counts towards the size of the draw, and is not drawn.
	Barred bool
	lot    float64
}

// Urn holds units in the order in which they are drawn. A smaller draw is therefore a part of any larger one.
type Urn struct {
	units []Unit
	homes int
}

// NewUrn shuffles some units, which it keeps. Each stratum is spread evenly through the order. Within one, those go first that
// have been left out least. They are as random a sample as those that went before them, so taking turns biases nothing.
func NewUrn(seed uint64, units []Unit) *Urn {
	u := new(Urn)
	for i := range units {
		units[i].lot, u.homes = chance(seed, units[i].ID), u.homes+len(units[i].Homes)
	}
	u.units = slices.DeleteFunc(units, func(unit Unit) bool { return unit.Barred })
	slices.SortFunc(u.units, func(a, b Unit) int {
		return cmp.Or(cmp.Compare(a.Stratum, b.Stratum), a.Times-b.Times, byLot(a, b))
	})
	for rest := u.units; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].Stratum == rest[0].Stratum {
			n++
		}
		offset := chance(^seed, rest[0].ID)
		for rank := range rest[:n] {
			rest[rank].lot = (float64(rank) + offset) / float64(n)
		}
		rest = rest[n:]
	}
	slices.SortFunc(u.units, byLot)
	return u
}

func byLot(a, b Unit) int {
	if a.lot != b.lot {
		return cmp.Compare(a.lot, b.lot)
	}
	return cmp.Compare(a.ID, b.ID)
}

// Draw returns the units that come nearest to a share of the homes, and their homes. Both are sorted.
func (u *Urn) Draw(share float64) (units, homes []string) {
	wanted := share * float64(u.homes)
	for _, unit := range u.units {
		if float64(len(homes))+float64(len(unit.Homes))/2 >= wanted {
			break
		}
		units, homes = append(units, unit.ID), append(homes, unit.Homes...)
	}
	slices.Sort(units)
	slices.Sort(homes)
	return units, homes
}

// chance returns a number from 0 up to 1 that a seed gives to a name.
func chance(seed uint64, name string) float64 {
	h := fnv.New64a()
	_, _ = h.Write([]byte(name)) // it never fails
	x := h.Sum64() ^ seed
	// This is the finisher of SplitMix64. Names that differ in one digit would otherwise get lots that are close.
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return math.Ldexp(float64((x^x>>31)>>11), -53)
}
