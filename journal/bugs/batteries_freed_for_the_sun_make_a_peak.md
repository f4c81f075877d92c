# Batteries that were freed for the sun made a peak

- **Status:** fixed
- **Found by:** tracing drawn night 1
- **How it showed:** As a morning cut ended, 660 batteries were freed to store the sun, and the feeder reached 113.2% of its no-event peak.
- **Cause:** A short battery was taken to charge at the highest rate in its history. These store the sun and also top up from the grid while under half full. On an ordinary day they never do both at once.
- **Fix:** At midday a short battery may draw its night's rate on top of its usual one. Once it is free, it is expected to keep the pace that it shows. The same night reaches 101.7%, and recovers in 198 minutes for 193. The two were not tried apart.
- **Test:** `TestAnEmptiedBatteryMayTakeTheSunAndTheGridAtOnce` in internal/decide/forecast, and `TestAFreeBatteryInTheSunIsExpectedToKeepThePaceThatItShows` in internal/decide/planner/resource
