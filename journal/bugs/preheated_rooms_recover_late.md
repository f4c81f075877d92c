# Heat pumps beside rooms with heavy walls recover a little late

- **Status:** open
- **Found by:** `TestGuardsHoldInEveryKindOfScenario`, once walls were seen through coarse sensors
- **How it showed:** `preheated-rooms` takes 375 minutes where 360 are allowed. It passed while its walls were taken for a thaw, and its report was 0.9 kW a home too low.
- **Cause:** It promises 0.66 kW a home, gives 0.95, and repays that under a ceiling that is about 5% below the true peak. That peak came as a warm spell ended, while the homes were being preheated.
- **Fix:** None. Counting the heaters' surplus after a front toward the peak took 391 minutes to 375. Counting it always gave 332 with an earlier planner, but raised the rebound of `all-strips`.
- **Test:** `TestGuardsHoldInEveryKindOfScenario/preheated-rooms` in internal/verify/sim/virtual, as a known failure
