# Heat pumps beside rooms with heavy walls recover late

- **Status:** open in part. The fix below took the file's own seed and seeds 1 and 2 to 302 or 303 minutes. Together with later changes to the forecast, which were not told apart, its own seed leaves 5.2% of homes cold after ten hours, where 5% are allowed. It took 375 minutes at 46ec69a.
- **Found by:** `TestGuardsHoldInEveryKindOfScenario`, once walls were seen through coarse sensors
- **How it showed:** `preheated-rooms` took 375 minutes where 360 are allowed. On seeds 1 and 2, 4 to 5% of its homes were cold from then on, and more as the morning's load rose, so they never counted as recovered.
- **Cause:** Each device's first turn began up to seven minutes late. Rooms take short turns and restart over hours, so for two hours after the cut the load stayed under that with no event. Homes whose sensors had stuck were held all night on a reckoned temperature.
  What is left: the ceiling is about 5% below the true peak, which came as a warm spell ended, while the homes were being preheated. With swings of up to 1.5 °C, 3 to 4% of homes stay a degree under their twins all night, so a small feeder has little margin.
- **Fix:** Light rooms restart late only as the cut ends, and a home with a failed sensor leaves once it has caught up. Leaving alone did not mend it. Counting the heaters' surplus toward the peak always, and not only after a front, gave 332 minutes with an earlier planner, but raised the rebound of `all-strips`.
- **Test:** `TestLateRestartsOfLightRoomsAreNotPutOff` in internal/decide/planner/compile; `TestAHomeWhoseSensorHasFailedLeavesOnceItHasCaughtUp` in internal/decide/planner/allocate; `TestPreheatedRoomsAreKnownToRecoverLate` in internal/verify/sim/virtual, which fails once the rest is mended
