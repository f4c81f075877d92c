package migrate

import (
	"northmere.example/rebound/internal/cluster/migrate/format3/commitment"
	oldcontrol "northmere.example/rebound/internal/cluster/migrate/old/control"
	old "northmere.example/rebound/internal/cluster/migrate/old/shard"
	"northmere.example/rebound/protocol"
)

// A section's share of an event becomes its commitment, and a revision's yield its offer.
func init() {
	rule(func(e *old.Event) any {
		commitments := make([]fields, len(e.Shares))
		for i := range e.Shares {
			commitments[i] = commitmentOf(&e.Shares[i], e.Start)
		}
		return fieldsOf(e, "Shares").with("Commitments", commitments)
	})
	rule(func(r *oldcontrol.Revision) any {
		offer := fieldsOf(&r.Yield, "FirmWatts", "MovingWatts").with("Firm", r.Yield.FirmWatts).with("Moving", r.Yield.MovingWatts)
		return fieldsOf(r, "Yield").with("offer", offer)
	})
}

// commitmentOf leaves Resources empty, since nobody noted them. A shortfall then cannot name them as its cause.
func commitmentOf(s *old.Share, start protocol.Minute) fields {
	cut := commitment.Span{From: start, Until: s.End}
	promised := commitment.Flat(commitment.Span{From: max(start, s.Earlier.End()), Until: s.End}, commitment.Watts(s.Firm))
	for i, step := range s.Earlier {
		if step.Watts > 0 && i+1 < len(s.Earlier) {
			promised = promised.Plus(commitment.Flat(commitment.Span{From: step.From, Until: s.Earlier[i+1].From}, commitment.Watts(step.Watts)))
		}
	}
	return fieldsOf(s, "End", "Firm", "Earlier").with("Cut", cut).with("Promised", promised.Within(cut))
}
