# After a cut on the next morning, a feeder can pass its no-event peak

- **Status:** fixed on the seeds that showed it, narrowly
- **Found by:** checking the fix for a next morning's call that was sized to nothing. It shows without that fix too.
- **How it showed:** At 16:50, 0.57 kW a home was called for 90 minutes from 06:09, and the run went on to 18:00.
  In `northmere` at 0.004, `valley` reached 107.1% of its no-event peak, and 2 transformers of 122 had added overload. That cut gave 0.92 kW a home on the mean.
  One feeder of 1,000 homes reached 104.4% on seed 3, and 102.0% on seed 37.
- **Cause:** An eased small ask was preheated for, so its homes left in step. And a short cut's deadline lets homes go in the evening's peak, each for a run to the top of its swing.
- **Fix:** It is no longer preheated for, and its recovery [gets room well ahead of the evening's peak](../room-in-a-recovery.md). Judged through 22:00, five seeds reach 98.8 to 101.4%. A run that stops at 18:00 can still read 103.5%: its twin has yet to reach the day's peak.
- **Test:** `TestACutOnTheNextMorningEndsUnderTheEveningsPeak` in internal/verify/sim/virtual. What remains is [open](night_cut_reaches_the_evenings_load_early.md)
- **Later:** Homes that were free by 13:30 came back together at 17:30, which the planner foresaw only from 16:00. It now [follows their next cycles](../any-plan-may-be-the-last.md). Seed 516 went from 103.7 to 102.6%, and seed 3, as of 18:00, from 107.3 to 102.6%.
