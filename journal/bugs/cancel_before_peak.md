# A cancel after preheating made a new peak

- **Status:** fixed, from 15 minutes into preheating. For earlier cancels with version 1 thermostats, see [the older bug](homes_in_step_after_cancel_in_preheating.md)
- **Found by:** the review of 046e874a
- **How it showed:** With no fault, a feeder reached 120% of its no-event peak, and 19 transformers of 50 got added overload, where chance gives 3. A cancel ten minutes into the cut gave 114%.
- **Cause:** Preheated homes were freed at once, coasted together, and all called for heat two hours later. The time for letting homes go also followed the cut's length alone.
- **Fix:** From level 6, an event and its recalls keep when preheating began. A preheated home leaves in turns, and is outstanding until it has. A preheated cut has as long to let homes go as one of two hours. Homes are under a plan for about four hours longer.
- **Test:** `TestACancelAtAnyMomentLeavesNoNewPeak` in internal/verify/sim/virtual; `TestPreheatedHomesLeaveACancelledEventWithNoPeakAndNoCold` in internal/decide/owner
