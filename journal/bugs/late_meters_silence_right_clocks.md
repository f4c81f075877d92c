# One late meter reading outvoted eight devices with right clocks

- **Status:** fixed
- **Found by:** an outside check of 5f50000
- **How it showed:** After a power cut of 30 minutes, a server whose clock had stopped and a reading that was sent again agreed. Twelve devices were told a time that was 30 minutes slow.
- **Cause:** The first fix of [one_slow_clock_stops_cluster_after_power_cut](one_slow_clock_stops_cluster_after_power_cut.md) let meters rule out times that were later than their readings.
- **Fix:** That fix is undone.
- **Test:** `TestUnsynchronisedClocksGiveNoTimeWhateverDevicesAndMetersSay` in internal/cluster/timekeeper
