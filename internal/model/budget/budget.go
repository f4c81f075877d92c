// Package budget divides a limit on the whole load of some feeders among their sections, which may be in different shards.
//
// A share may be lowered at any time. It is raised only out of what others have given up, and a section has given watts up only
// when it has said, knowing its present share, that its plans do not need them. So a failure may strand a budget, but never
// doubles it. models/budget.pml checks the rule.
package budget

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/protocol"
)

// Key says what a budget is of: an order's limit, or the rating of a substation or a feeder. The zero key is that of an order which is only previewed.
type Key struct {
	Order      protection.ID `wire:"1"`
	Substation string        `wire:"2"`
	Feeder     string        `wire:"3"`
}

// Section is the part of a feeder that is in one shard.
type Section struct {
	Feeder string     `wire:"1"`
	Shard  grid.Shard `wire:"2"`
}

// Budget is one limit and its shares. A shard is told only its own. It is never changed in place.
type Budget struct {
	Key    Key              `wire:"1"`
	Limit  protection.Steps `wire:"2"`
	Shares []Share          `wire:"3"`
}

// Share is one section's part of a budget.
type Share struct {
	Section `wire:"1"`
	// Size is the sum of its transformers' nameplates, in kW. It stands in for a forecast that cannot be had.
	Size int64 `wire:"2"`
	// Allowed is what it plans for, from the settings of this Version on.
	Allowed Profile `wire:"3"`
	Version uint64  `wire:"4"`
	// Kept is what it may still be using, and is never less than Allowed.
	Kept Profile `wire:"5"`
	// Partial tells a shard that another has more of the feeder.
	Partial bool `wire:"1570,since6"`
}

// NewShare returns the share of a section that is bounded only by the whole limit.
func NewShare(section Section, size int64, version uint64) Share {
	all := Profile{Watts: []protocol.Watts{Ample}}
	return Share{Section: section, Size: size, Allowed: all, Kept: all, Version: version}
}

// For returns what one shard is told of the budget, which may have no shares.
func (b Budget) For(shard grid.Shard) Budget {
	own := Budget{Key: b.Key, Limit: b.Limit}
	for _, s := range b.Shares {
		if s.Shard == shard {
			partial := slices.ContainsFunc(b.Shares, func(other Share) bool { return other.Feeder == s.Feeder && other.Shard != shard })
			own.Shares = append(own.Shares, Share{Section: s.Section, Allowed: s.Allowed, Partial: partial})
		}
	}
	return own
}

// On returns what a shard's part of a budget holds its section of a feeder under, or nil if that has no share.
func (b Budget) On(feeder string) (bound protocol.Schedule) {
	at := slices.IndexFunc(b.Shares, func(s Share) bool { return s.Feeder == feeder })
	if at < 0 {
		return nil
	}
	allowed := b.Shares[at].Allowed
	var changes []protocol.Minute
	for _, step := range b.Limit {
		changes = append(changes, step.From)
	}
	for i := range allowed.Watts {
		changes = append(changes, allowed.Start(i))
	}
	last := protocol.Free
	for _, m := range slices.Sorted(slices.Values(changes)) {
		if watts := min(b.Limit.At(m), allowed.At(m)); watts != last {
			bound, last = append(bound, protocol.Step{From: m, Watts: watts}), watts
		}
	}
	return bound
}

// limits returns the lowest limit in each of the quarters from now, or Free where there is none.
func (b Budget) limits(now protocol.Minute) Profile {
	lowest := NewProfile(now)
	for i := range lowest.Watts {
		quarter := lowest.span(i)
		lowest.Watts[i] = b.Limit.At(quarter.From)
		for _, step := range b.Limit {
			if step.From > quarter.From && step.From < quarter.Until && step.Watts != protocol.Free && (lowest.Watts[i] == protocol.Free || step.Watts < lowest.Watts[i]) {
				lowest.Watts[i] = step.Watts
			}
		}
	}
	return lowest
}

func (p Profile) span(i int) grid.Span {
	if i == len(p.Watts)-1 {
		return grid.Span{From: p.Start(i), Until: math.MaxInt32}
	}
	return grid.Span{From: p.Start(i), Until: p.Start(i + 1)}
}

// totals returns what all sections are allowed, and have kept, in minute m.
func (b Budget) totals(m protocol.Minute) (allowed, kept int64) {
	for _, s := range b.Shares {
		allowed, kept = allowed+int64(s.Allowed.At(m)), kept+int64(s.Kept.At(m))
	}
	return allowed, kept
}

// Divided reports whether the shares stay within the limit from now on. They do not just after it is set or lowered, or gains a section.
func (b Budget) Divided(now protocol.Minute) bool {
	limits := b.limits(now)
	for i, limit := range limits.Watts {
		if allowed, _ := b.totals(limits.Start(i)); limit != protocol.Free && allowed > int64(limit) && len(b.Shares) > 1 {
			return false
		}
	}
	return true
}

// Move is what is wanted for one section, with its word on what it is using.
type Move struct {
	Section `wire:"1"`
	Wish    Profile `wire:"2"`
	// Booked is what its plans may draw, as of the settings of this Version. That is zero if it cannot say.
	Booked  Profile `wire:"3"`
	Version uint64  `wire:"4"`
}

// After returns the budget with as much of some moves made as is safe, however old they are. Shares that change take the version given.
func (b Budget) After(moves []Move, now protocol.Minute, version uint64) Budget {
	bySection := make(map[Section]*Move, len(moves))
	for i := range moves {
		bySection[moves[i].Section] = &moves[i]
	}
	next, wishes := Budget{b.Key, b.Limit, slices.Clone(b.Shares)}, make([]Profile, len(b.Shares))
	for n := range next.Shares {
		s, move := &next.Shares[n], bySection[b.Shares[n].Section]
		s.Allowed, s.Kept, wishes[n] = s.Allowed.since(now), s.Kept.since(now), s.Allowed.since(now)
		if move != nil {
			wishes[n] = move.Wish.since(now)
			s.hear(move)
		}
	}
	for i, limit := range b.limits(now).Watts {
		if limit != protocol.Free {
			next.moveQuarter(i, int64(limit), wishes)
		}
	}
	for n := range next.Shares {
		if s := &next.Shares[n]; slices.Equal(s.Allowed.Watts, b.Shares[n].Allowed.since(now).Watts) {
			s.Allowed = b.Shares[n].Allowed
		} else {
			s.Version = version
		}
	}
	return next
}

// hear takes from a section what it says that it has given up.
func (s *Share) hear(move *Move) {
	if move.Version < s.Version {
		return // it may since have made plans for a share that it had not heard of
	}
	for i, allowed := range s.Allowed.Watts {
		s.Kept.Watts[i] = min(s.Kept.Watts[i], max(allowed, move.Booked.At(s.Kept.Start(i))))
	}
}

// moveQuarter lowers shares at once. It raises them out of what nobody has kept, in proportion to what each lacks.
func (b Budget) moveQuarter(i int, limit int64, wishes []Profile) {
	free, lacking := limit, int64(0)
	for n, s := range b.Shares {
		free, lacking = free-int64(s.Kept.Watts[i]), lacking+int64(max(wishes[n].Watts[i]-s.Kept.Watts[i], 0))
	}
	for n, s := range b.Shares {
		if lacks := int64(wishes[n].Watts[i] - s.Kept.Watts[i]); lacks > 0 && free > 0 {
			s.Kept.Watts[i] += protocol.Watts(lacks * min(free, lacking) / lacking)
		}
		// While more is kept than there is, not even its own is its to take back.
		most := max(int64(s.Allowed.Watts[i]), int64(s.Kept.Watts[i])+min(free, 0))
		s.Allowed.Watts[i] = max(min(wishes[n].Watts[i], protocol.Watts(most)), 0)
	}
}
