package coordinator

import (
	"slices"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// AskRests returns the question whose answers Divide takes.
func AskRests(r *control.Retarget, move *control.Move) *owner.Query {
	return &owner.Query{Rest: &owner.RestQuery{Event: r.Event, Rest: move.Rest, Raises: !move.Raised.Empty(), From: move.Raised.From, Confirmed: r.ShownKW != nil}}
}

// Divide answers a new target, and shares it among the sections, minute by minute. On top of the target, they make up for any drag.
// Where it is lower, each gives up the same share of its promise. Where it is higher, each adds the same share of what it has to spare.
// A section that can no longer give its promise keeps it, and the others keep as much in hand. So they do for one that takes some of the cut back.
func Divide(move *control.Move, sections []owner.SectionRest) (control.Target, []shard.TargetPart) {
	for i := range sections {
		move.Postpone(sections[i].From)
	}
	answer, parts := divide(move, sections)
	if move.Flat && !makeUpFlat(answer, parts, sections) {
		return divide(flatten(move, sections))
	}
	return answer, parts
}

// makeUpFlat reports whether parts of one figure each make up an answer. They may not if some owner has told only its worst minutes.
func makeUpFlat(answer control.Target, parts []shard.TargetPart, sections []owner.SectionRest) bool {
	lacking, steps := answer.Admitted, len(answer.Steps)
	for _, p := range parts {
		lacking, steps = lacking-commitment.Watts(p.Promised), steps+len(p.Steps)
	}
	for _, s := range sections {
		lacking += s.Drag
	}
	return answer.Admitted == 0 || steps == 0 && lacking <= 0
}

// flatten knows each section by its worst minute. One figure for each then adds to no minute, unless a raise was planned for it.
func flatten(move *control.Move, sections []owner.SectionRest) (*control.Move, []owner.SectionRest) {
	var has commitment.Watts
	flat := slices.Clone(sections)
	for i := range flat {
		s, steps := &flat[i], sections[i].Within(move.Rest)
		s.Promised, s.Steps, s.Unfit = steps.Lowest(move.Rest), nil, commitment.Flat(move.Rest, s.Unfit.Lowest(move.Rest))
		if move.Raised.From > move.Rest.From {
			s.Most = min(s.Most, steps.Lowest(commitment.Span{From: move.Rest.From, Until: move.Raised.From}))
		}
		has += s.Promised - s.Drag
	}
	return new(move.Flattened(has)), flat
}

func divide(move *control.Move, sections []owner.SectionRest) (control.Target, []shard.TargetPart) {
	var drag, takes commitment.Watts
	parts, unfit := make([]commitment.Profile, len(sections)), make([]commitment.Profile, len(sections))
	for i := range sections {
		parts[i], unfit[i], drag = sections[i].Within(move.Rest), sections[i].Unfit, drag+sections[i].Drag
		takes += sections[i].Takes
	}
	kept := move.Kept()
	wanted := kept.Plus(commitment.Flat(move.Rest, drag))
	for _, from := range [][]commitment.Profile{unfit, parts} {
		for i, less := range apportion(total(parts).Over(wanted), from) {
			parts[i] = parts[i].Over(less)
		}
	}

	most, spare := make([]commitment.Profile, len(sections)), make([]commitment.Profile, len(sections))
	for i := range sections {
		most[i] = commitment.Flat(move.Raised, sections[i].Most)
		// It has planned one level. If some minute has more than that, nothing says that the others could be lifted to it.
		if len(parts[i].Within(move.Raised).Over(most[i])) > 0 {
			most[i] = most[i].Under(parts[i])
		}
		spare[i] = most[i].Over(parts[i])
	}
	answer := move.Answer(total(most).Lowest(move.Raised) - drag - takes)
	if answer.Admitted == 0 {
		return answer, nil
	}
	var lacking commitment.Profile
	if admitted := answer.Until(move.Rest.Until); !slices.Equal(admitted, kept) {
		lacking = admitted.Plus(commitment.Flat(move.Rest, drag)).Over(total(parts)).Within(move.Raised)
	}
	var divided []shard.TargetPart
	for i, more := range apportion(lacking, spare) {
		steps := parts[i].Plus(more)
		part := shard.TargetPart{Transformer: sections[i].Transformer, Promised: protocol.Watts(steps.Lowest(move.Rest))}
		if !slices.Equal(steps, part.Over(move.Rest)) {
			part.Steps = steps
		}
		if len(steps) > 0 {
			divided = append(divided, part)
		}
	}
	return answer, divided
}

func total(profiles []commitment.Profile) (sum commitment.Profile) {
	for _, p := range profiles {
		sum = sum.Plus(p)
	}
	return sum
}

// apportion takes an amount out of some profiles, in proportion, as far as they have it. It returns what each gives.
func apportion(amount commitment.Profile, from []commitment.Profile) []commitment.Profile {
	var minutes []protocol.Minute
	for _, p := range append(slices.Clip(from), amount) {
		for _, step := range p {
			minutes = append(minutes, step.From)
		}
	}
	minutes = slices.Compact(slices.Sorted(slices.Values(minutes)))
	shares, all := make([]commitment.Profile, len(from)), total(from)
	for k := 1; k < len(minutes); k++ {
		span := commitment.Span{From: minutes[k-1], Until: minutes[k]}
		left, rest := min(amount.At(span.From), all.At(span.From)), all.At(span.From)
		for i := range from {
			// Each takes its share of what is left, so the shares add up to the watt.
			has := from[i].At(span.From)
			own := min(max(commitment.Watts(float64(left)*float64(has)/float64(max(rest, 1))), left-(rest-has)), has, left)
			left, rest, shares[i] = left-own, rest-has, shares[i].Plus(commitment.Flat(span, own))
		}
	}
	return shares
}
