# A sound device can still raise `device_forgot`

- **Status:** open
- **Found by:** `go run ./acceptance -winter -seed 1`, at 72a7b397
- **How it showed:** One of 3,956 devices raised it, though none had lost its memory. That is one case in three runs since [the usual cause](late_reports_taken_for_lost_memory.md) was mended.
- **Cause:** That case was not traced. But five minutes of old reports, in order, were enough if they had no date or asked the time.
- **Fix:** Five minutes suffice only if a report is dated after the run began. Otherwise it takes 30.
- **Test:** `TestABacklogOfOldReportsIsNotTakenForALostMemory` in internal/decide/owner. Two later winters, with seeds 1 and 2, did not raise it
