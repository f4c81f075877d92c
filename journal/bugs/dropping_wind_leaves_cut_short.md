# A wind that drops in a cut leaves it short

- **Status:** open
- **Found by:** the final check of 42b72631
- **How it showed:** With sensors in whole Fahrenheit, a wind worth 5 °C drops a quarter hour into a cut. On real servers the worst quarter hour gave 84% of the promise at 42b72631, and 86 to 88% in four earlier runs. The guard wants 90%.
- **Cause:** This is what is left of [an earlier bug](coarse_sensors_miss_change_of_wind.md). The audit sees the change about a quarter hour late, and plans meanwhile give turns against a baseline that is too high.
- **Fix:** None was tried.
- **Test:** `TestAWindThatDropsBehindCoarseSensorsStillLeavesTheCutShort` in internal/verify/sim/virtual, which is expected to fail
