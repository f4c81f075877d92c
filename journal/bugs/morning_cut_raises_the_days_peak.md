# After a cut on the next morning, a feeder can pass its no-event peak

- **Status:** open
- **Found by:** checking the fix for a next morning's call that was sized to nothing. It shows without that fix too.
- **How it showed:** At 16:50, 0.57 kW a home was called for 90 minutes from 06:09, and the run went on to 18:00.
  In `northmere` at 0.004, `valley` reached 107.1% of its no-event peak, and 2 transformers of 122 had added overload. That cut gave 0.92 kW a home on the mean.
  One feeder of 1,000 homes reached 104.4% on seed 3, and 102.0% on seed 37.
- **Cause:** Not traced. Seed 37 is at 100.0% if the run ends at 11:00, with 38% of its batteries' charge still owed, so their late refill is the first thing to look at.
- **Fix:** None yet.
- **Test:** `TestACutOnTheNextMorningMakesNoNewPeak` in internal/verify/sim/virtual, which is expected to fail
