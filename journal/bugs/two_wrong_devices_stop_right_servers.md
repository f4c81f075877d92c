# Two devices that are wrong alike stop right servers that have no time service

- **Status:** open
- **Found by:** the review of 046e874a
- **How it showed:** Three unsynchronised servers restart on right clocks beside plans. Of 20 devices, two are 10 minutes slow and the rest have no clock. The time is vetoed, even with right meters. While it is, calls are refused and a cancel frees nobody.
- **Cause:** Without meters, this is [the same input](trusted_hosts_outvote_right_devices.md) as fast servers beside two right devices, where going ahead would move every plan.
- **Tried:** Nothing new. [Booking before the time is known](../time-that-mends-itself.md) overbooked, and counting the meters for the servers would let a feed on their own wrong clock silence right devices. One synchronised server, `rebound cluster set-time` or the end of the plans ends the wait.
- **Test:** `TestTwoDevicesThatAreWrongAlikeStillStopRightTrustedHosts` in internal/cluster/timekeeper expects the veto
