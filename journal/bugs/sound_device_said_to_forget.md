# A sound device could still raise `device_forgot`

- **Status:** fixed
- **Found by:** `go run ./acceptance -winter -seed 1`, at 72a7b397
- **How it showed:** One of 3,956 devices raised it, though none had lost its memory. That is one case in three runs since [the usual cause](late_reports_taken_for_lost_memory.md) was mended.
- **Cause:** Five minutes of old reports, in order, were enough if they had no date or asked the time. That run's own case was not traced. But over a model of its link, with reports that ask the time, that rule raises the alarm after 2 of 200,000 acknowledgements.
- **Fix:** Five minutes suffice only if a report is dated after the run began. Otherwise it takes 30, which is longer than that link holds any report. The same 200,000 raise none, and nor did two winters, with seeds 1 and 2.
- **Test:** `TestNoLuckOfALinkMakesASoundDeviceForgetful` and `TestABacklogOfOldReportsIsNotTakenForALostMemory` in internal/decide/owner
