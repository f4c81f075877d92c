# Where no device has a clock, a right meter feed does not stop servers that are all slow

- **Status:** open
- **Found by:** an outside check of d9962b3
- **How it showed:** All servers came back from a power cut 30 minutes slow, and no device had a clock. Devices were told that time, though the meters' readings were dated half an hour later.
- **Cause:** Meters can bear a server's clock out, but cannot deny it.
- **Fix:** None was tried. Such readings look just like those of [a feed on a fast clock](fast_meter_silences_right_clocks.md), which would then stop a cluster with right clocks from taking cancels.
- **Test:** `TestRightMetersStillDoNotDenySlowServersWhereNoDeviceHasAClock` in internal/cluster/timekeeper, which is expected to fail
