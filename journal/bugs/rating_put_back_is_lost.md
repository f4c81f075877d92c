# A rating that is put back at once never reaches its shard

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa
- **How it showed:** Overlapping requests took a feeder's rating from 84 kW to 150 and back. Both were confirmed, the shard kept 150, and the protected feeder reached 92 kW.
- **Cause:** The mend for stepped limits' memory leaves out of the log each limit that the applied state has. An update that was still on its way then changed that limit.
- **Fix:** An update carries a checksum of what it leaves out. If the shard's limits no longer match, it is refused and sent again.
- **Test:** `TestALimitsStepsAreLoggedOnce` in shard
