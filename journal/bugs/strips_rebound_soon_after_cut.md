# A feeder of single-speed heat pumps passed its no-event peak soon after a cut

- **Status:** fixed
- **Found by:** other seeds of `all-strips`
- **How it showed:** On seed 3 the load was 8% over the peak for the quarter hour that begins 30 minutes after the cut. Six seeds gave 99% to 108%.
- **Cause:** The planner meant it. A home came before the feeder's ceiling once it would pass the deepest that plans aim for by a little. With strips that depth is where they start, a whole degree above the floor, and light air passes it in one step without heat. So most homes claimed at once.
  Unseen strips and wrong watts had been suspected.
- **Fix:** Only a home that would come within about half a degree of its floor comes before the ceiling. The scenario's own seed and seeds 1 to 4 give 97% to 99%.
- **Test:** `TestOnlyAHomeNearItsFloorComesBeforeTheCeiling` in internal/decide/planner/allocate, and `TestGuardsHoldInEveryKindOfScenario/all-strips` in internal/verify/sim/virtual
