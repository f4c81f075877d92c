# After the time was in doubt, a running minute's headroom was lowered below what had been drawn

- **Status:** fixed
- **Found by:** the acceptance run of b61ea6f0
- **How it showed:** `go run ./acceptance -length 1m -homes 600` found 12,000 W drawn under plans at 17:32, against 10,108 W of headroom. All servers had been down from 17:20:43. Four heaters drew 3,000 W each, as booked, in a minute that began with 19,769 W committed. An operator released one of them, which answered at 17:32:32. More releases followed, and a booking at 17:32:45 committed the same minute again with room for three. Nothing was overloaded, and nothing was granted twice.
- **Cause:** An owner that doubts the time gives its commands the earliest that it can be, here 17:20:47. So the ledger noted what had been granted in 17:20 before the answer freed it, and knew nothing of 17:32. The rule was the same in 0.8.
- **Fix:** From level 8, the ledger notes the minute that the clocks show, which such a command already carries. See [headroom in the running minute](../the-running-minute.md).
- **Cost:** No decision changes. The figure can still fall below level 8, or if the clocks were wrong and the time is found within the very minute of the answer. Clocks that were ahead can also leave one later minute's figure at what had been granted for it.
- **Test:** `TestRunningMinuteKeepsWhatWasFreedWhileTheTimeWasInDoubt` in internal/state/shard
