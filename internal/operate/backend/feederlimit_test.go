package backend

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/budget"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/protocol"
)

func TestALimitIsNotSavedInAQuarterHourThatNoPlanCanReach(t *testing.T) {
	const quarter protocol.Minute = 30_000_000
	shares := []budget.Share{{Section: budget.Section{Feeder: "oak", Shard: 1}}}
	load := budget.Profile{From: quarter, Watts: []protocol.Watts{300_000, 300_000}}
	loads := map[budget.Section]owner.SectionLoad{shares[0].Section: {Feeder: "oak", Usual: load, Protected: load}}
	for _, quarters := range []protocol.Minute{1, 2} {
		limit := protection.Steps{{From: quarter, Watts: 200_000}, {From: quarter + quarters*budget.Quarter, Watts: protocol.Free}}
		p := prospectOf(shares, limit.At, loads, quarter+3)
		if p.ProtectedOverMin != p.OverMin || p.ProtectedPeakKW != p.PeakKW || p.PeakAt.IsZero() != (quarters == 1) {
			t.Errorf("protection does nothing for a limit with %d quarter hours left, and its prospect is %+v", quarters, p)
		}
	}
}
