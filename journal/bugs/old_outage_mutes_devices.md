# For a week after an outage, devices could not deny wrong clocks

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Two of three clocks were an hour ahead at a restart, and won against the third and all 20 devices.
- **Cause:** With an unproven gap in the log, every device was taken to be repeating the cluster's own error.
- **Fix:** Such an error can only be ahead, so devices still deny a clock that is later than theirs. They do not prove the gap.
- **Test:** `TestAnOldOutageDoesNotSilenceDevices` in internal/cluster/timekeeper
