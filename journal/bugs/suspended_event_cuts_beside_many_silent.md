# A suspended event still cuts homes in touch beside many silent ones

- **Status:** open (no fix was tried)
- **Found by:** varying the test of [suspended_event_still_cuts](suspended_event_still_cuts.md), which has three silent homes of twenty
- **How it showed:** In the owner's test rig, with room for 38 kW of heating and six homes silent, eight of the other fourteen were held off, the longest for all 120 minutes of the suspended cut. The homes drew 18 kW at most. With ten silent, all ten others were held. With three, none was. The homes are outstanding, and `not_in_force` is raised.
- **Cause:** Probably that each doubted home counts at its rated power throughout, which leaves no room for a neighbour's normal draw. The runbook says that such an event cuts nobody.
  One silent neighbour was enough in seed 8100681 of `TestRestores`. That home's plan had come back after the restore, so it was taken to owe an hour at rated power, which seems to have added its strips to its charge. The judge, which knows its true debt, found room. Seeds 1 to 850 passed.
- **Fix:** None yet.
- **Test:** `TestSuspendedEventStillCutsHomesBesideManySilentOnes` in internal/decide/owner, and `TestSuspendedEventStillCutsAHomeBesideOneSilentOne` in internal/verify/sim/cluster, which runs that seed. Both are expected to fail
