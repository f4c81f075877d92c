# Late reports made running servers doubt a right time

- **Status:** fixed
- **Found by:** trials of 5446114d under load
- **How it showed:** All servers restarted in an event, and devices returned with no clocks and were told the time. Half an hour later, reports came 200 s late. All three servers doubted the time, and calls got 503 until reports were prompt again.
- **Cause:** Devices that only repeat a time never prove it, so it stayed open to a veto for seven days. A late report looks like a slow clock.
- **Fix:** Once most devices have repeated a time, only those that are ahead of it can veto it, which no delay explains. The servers pass that on with the time. It still proves no gap.
  Only 32 devices are heard, so in a larger fleet they must repeat it for five minutes first. Until then, a region that returns with clocks of its own can still veto fast servers. After that it cannot, and that is the price.
  Remembering which devices had agreed would be exact, but the sample changes with every batch, and what a server remembers does not follow a shard that moves.
- **Test:** `TestLateReportsVetoNoTimeThatDevicesHaveRepeated` and `TestDevicesThatReturnSoonAfterOthersWereToldATimeStillVetoIt` in internal/cluster/timekeeper
