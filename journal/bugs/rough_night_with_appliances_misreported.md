# With tanks and cars, a rough night's report misses its guard

- **Status:** open
- **Found by:** putting `all-electric`'s tanks and cars into `rough-night`
- **How it showed:** On seed 1, a quarter hour of the first event's report was out by 0.077 kW a home with 2,540 homes, and by 0.082 with 1,035. Over the whole cut it was 0.04 too low in both.
- **Cause:** Not traced. With 1,035 homes and no shards moving, it is 0.095. With the faults of servers and devices left out as well, and only the silent feeder kept, the guard holds. The mean is then still 0.034 too low.
- **Fix:** None yet.
- **Test:** `TestTheReportOfARoughNightWithTanksAndCarsIsTrue` in internal/verify/sim/virtual, which is expected to fail
