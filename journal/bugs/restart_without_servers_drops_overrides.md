# An ecobee bridge that restarts while the servers are down loses the overrides that it sees

- **Status:** open
- **Found by:** a test of the fixes to the bridge
- **How it showed:** Five residents dismissed their holds, and the bridge saw that. The servers returned after those holds' ends, and no override was recorded.
- **Cause:** Views were compared only once the time was known, and by then each hold had reached its own end.
- **Fix:** In part. The timer of the first view without a hold is kept, and dates its going once the time is known. A second restart before then loses it.
  With the real programs the overrides are still missing, in four runs of four. In the one that traced it, the bridge kept those timers and got downlinks again, but had taken no time from them 35 minutes after the server returned. Whether the server told none, or the bridge dropped the answers as late, is not known. The clock ran 75 times as fast, on a busy machine.
- **Test:** `TestAnOverrideThatIsSeenBeforeTheTimeIsKnownIsRecorded` in internal/bridge/account, for the part that is mended. None shows the rest.
