# A meter feed on a fast clock outvoted two devices with right clocks

- **Status:** fixed
- **Found by:** an outside check of d9962b3
- **How it showed:** One server and the feed were an hour ahead after a power cut. Eighteen devices were told that time.
- **Cause:** The second fix of [one_slow_clock_stops_cluster_after_power_cut](one_slow_clock_stops_cluster_after_power_cut.md) let meters rule out times that were earlier than their readings.
- **Fix:** That fix is undone. The cluster waits, and tells no wrong time.
- **Test:** `TestUnsynchronisedClocksGiveNoTimeWhateverDevicesAndMetersSay` in internal/cluster/timekeeper
