# An old import was learned again over its correction

- **Status:** fixed
- **Found by:** reading [the fix for imports on a slow time](import_on_slow_time_is_lost.md)
- **How it showed:** After a step back in time, a shard had kept 16 MiB of imports. A correction from 40 to 70 kW was then confirmed. After the next leap, the forecast peak was 43 kW.
- **Cause:** An import for which there was no room was taken without being kept, and a leap learns the kept ones again.
- **Fix:** It is answered with 503, as on an unproven time. The cost is that such a shard takes no more until the old time can no longer return, which can take seven days.
- **Test:** `TestAnImportThatCannotBeKeptIsNotConfirmedAndThenReplaced` in internal/decide/owner
