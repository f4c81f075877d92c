# Where no device has a clock, a right meter feed does not stop servers that are all slow

- **Status:** fixed
- **Found by:** an outside check of d9962b3
- **How it showed:** All servers came back from a power cut 30 minutes slow, and no device had a clock. Devices were told that time, though the meters' readings were dated half an hour later.
- **Cause:** Meters can bear a server's clock out, but cannot deny it.
- **Fix:** The time comes from [synchronised clocks](../time-from-synchronised-clocks.md), and one that stopped in a power cut is not synchronised. Where a time service lies, or hosts are trusted without one, the meters raise `time_disputed`. They still deny nothing, since such readings look just like those of [a feed on a fast clock](fast_meter_silences_right_clocks.md).
- **Test:** `TestMetersOnlyRaiseAnAlarm` and `TestUnsynchronisedClocksGiveNoTimeWhateverDevicesAndMetersSay` in internal/cluster/timekeeper
