# After a restore, the alarm ended before a call could be planned

- **Status:** fixed
- **Found by:** `TestARestoreKeepsTheRecordAndRaisesTheGeneration`, which failed about two runs in three
- **How it showed:** The runbook says to wait for `restore_pending` to end. It ended 3 s after the start, and a call was then refused after 20 s: "1 shard made no offer in time".
- **Cause:** Owners book nothing until the restored cluster is sure of the time, which takes 30 s if no device has a clock. The alarm looked only at devices' plans. 806cb21f refuses such an early call too, but there the alarm lasted those 30 s in all of eight runs. Which change shortened it was not traced.
- **Fix:** The alarm also lasts while the shard's doubt is undated, and says so.
- **Cost:** None.
- **Test:** That test, unchanged, in internal/server. It passed eight runs of eight
