# A write on its way undid an override

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** Five residents dismissed their holds just before later ends landed. They were held again for two hours, with no override recorded.
- **Cause:** A dismissal was noted only from a view with no hold at all.
- **Fix:** Each hold that was seen is stored, and so is each removal. An older hold [stays beside a newer for three minutes](../the-bridge-knows-what-it-saw.md#a-dismissal-that-crosses-a-write), so one that goes sooner was dismissed. The later end is then removed.
- **Cost:** With ecobee, an end that is brought forward has three minutes less to spare. If the older hold's removal lands late, the room restarts a little after the new end, which is charged.
- **Test:** `TestAWriteOnItsWayUndoesNoOverride` in internal/bridge/account
