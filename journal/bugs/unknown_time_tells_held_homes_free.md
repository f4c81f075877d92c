# Held homes were told that they were free while the time was not known

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** All servers restarted a day ahead in a cut, and 40 of 40 held homes got `event.free`.
- **Cause:** Notices went by the clocks, whether or not anything spoke for them.
- **Fix:** Nothing is posted while the time is unwitnessed. Going by the earliest possible time would announce events that have ended. The cost is that news of a cancel waits too.
- **Test:** `TestNoHomeIsFreedNorPeriodPaidByATimeThatIsNotKnown` in internal/server
