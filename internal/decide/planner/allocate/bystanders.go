package allocate

import "northmere.example/rebound/internal/model/commitment"

// releaseBystanders ends, with step k, the plans of homes that have caught up from an earlier cut and have no part in the next.
// The pace of leaving begins afresh with each round, and a cut brings many, so near their due time they no longer wait for it.
func (x *Section) releaseBystanders(s *Site, k int) {
	step := &x.Steps[k]
	if !x.Guide.scoped || s.allFree || !step.Ahead() || !x.earlierCutsNearlyDue(k) || max(x.auction.claimAtBar(), s.refused) > warmEnough {
		return
	}
	end := step.Elapsed + step.Hours
	for i := range s.Units {
		if u := &s.Units[i]; u.Felt && u.held && u.deciding && x.passedBy(u, k) && u.readyToLeave(0) && !x.fallsInStep(s, s.circleOf(i), u, k, end) && x.letsOut(s, u, k) {
			x.end(u, k, end)
		}
	}
}

// earlierCutsNearlyDue reports whether there are cuts before that of step k, and less than half the time for leaving is left until their recovery is due.
func (x *Section) earlierCutsNearlyDue(k int) (due bool) {
	for i := 0; i < len(x.Cuts) && &x.Cuts[i] != x.Steps[k].Cut; i++ {
		due = x.Cuts[i].Due-commitment.LeavingTime/2 <= x.Steps[k].From
	}
	return due
}
