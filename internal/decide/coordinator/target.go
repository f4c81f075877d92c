package coordinator

import (
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// Divide answers a new target, and shares it among the sections. A lower one takes the same share of each one's promise,
// and a higher one the same share of what each has to spare. On top of the target, they make up for any drag.
// A section that can no longer give its promise keeps it, and the others keep as much in hand.
func Divide(move *control.Move, sections []owner.SectionRest) (control.Target, []shard.TargetPart) {
	var sum owner.SectionRest
	var spare commitment.Watts
	for _, s := range sections {
		sum.Promised, sum.Most, sum.Drag, spare = sum.Promised+s.Promised, sum.Most+s.Most, sum.Drag+s.Drag, spare+s.Spare()
	}
	answer := move.Answer(sum.Most - sum.Drag)
	if answer.Admitted == 0 {
		return answer, nil
	}
	wanted := answer.Admitted + sum.Drag
	weight, weights := func(s owner.SectionRest) commitment.Watts { return s.Promised }, sum.Promised
	if wanted > sum.Promised && spare > 0 {
		weight, weights = owner.SectionRest.Spare, spare
	}
	var parts []shard.TargetPart
	change := wanted - sum.Promised
	for _, s := range sections {
		// Each takes its share of what is left, so the parts add up to the watt.
		own := commitment.Watts(float64(change) * float64(weight(s)) / float64(max(weights, 1)))
		if change, weights = change-own, weights-weight(s); s.Promised+own > 0 {
			parts = append(parts, shard.TargetPart{Transformer: s.Transformer, Promised: protocol.Watts(s.Promised + own)})
		}
	}
	return answer, parts
}
