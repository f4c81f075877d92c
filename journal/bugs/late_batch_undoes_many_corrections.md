# A late batch undid corrections once a meter had had 32 requests

- **Status:** fixed
- **Found by:** an outside check of 7799c8f
- **How it showed:** Nine of 40 confirmed corrections were undone.
- **Cause:** The oldest request was forgotten to bound memory.
- **Fix:** The two requests nearest in time are joined instead. A reading sent between those two may be left out, and is listed as such.
- **Test:** `TestALateBatchUndoesNoCorrectionHoweverManyThereWere` in internal/cluster/host
