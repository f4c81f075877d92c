# A cut that was half withdrawn read as done

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 72 of 100 homes kept part of it.
- **Cause:** Any plan newer than the recall counted as clean.
- **Fix:** Each device has a recall for each event, met only by what its plans hold (see ../recalls-and-floors.md).
- **Test:** `TestCancelInPreheatingFreesHomesAsThereIsRoomAndCountsTheRest` in internal/decide/owner; `TestAWithdrawalThatGoesOnCuttingMeetsNoCancel` in internal/state/shard
