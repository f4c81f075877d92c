# Heat pumps beside rooms with heavy walls recover late

- **Status:** open. The file's own seed passes by luck, at 342 minutes
- **Found by:** `TestGuardsHoldInEveryKindOfScenario`, once walls were seen through coarse sensors
- **How it showed:** `preheated-rooms` took 375 minutes where 360 are allowed. On seeds 1 and 2, 4 to 5% of its homes are cold from then on, and 5.4 to 6.5% as the morning's load rises, so they never count as recovered. Six stuck sensors judged differently were enough to move its own seed between all three outcomes.
- **Cause:** It promises 0.66 kW a home, gives 0.95, and repays that under a ceiling that is about 5% below the true peak. That peak came as a warm spell ended, while the homes were being preheated. The load also stays some percent under that ceiling, which is half of the room that there is.
- **Fix:** None. Counting the heaters' surplus after a front toward the peak took 391 minutes to 375. Counting it always gave 332 with an earlier planner, but raised the rebound of `all-strips`.
- **Test:** `TestPreheatedRoomsAreKnownToRecoverLate` in internal/verify/sim/virtual, which fails once that is mended
