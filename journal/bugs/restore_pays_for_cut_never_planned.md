# A late restore pays for a cut that was cancelled

- **Status:** open unless the operator cancels the event again, before its rows are final
- **Found by:** the independent test of the fixes to pay and keys
- **How it showed:** An event is cancelled after the backup, which is restored two hours after its end. No home was held, and 46 kWh are paid, as unconfirmed. Cancelling it again changed nothing.
- **Cause:** Devices whose plans have ended send back only a version, and a day with a cut uses as much as one without. So a cut that was made looks like one that was cancelled.
- **Fix:** A cancel after the end of a restored event now reaches the shards. Each voids the cut, in its report and its rows, unless the backup or a device has a plan for it. Nothing but the operator can tell the two cases apart: paying only where a plan names the event was tried, and paid nothing for a real cut of 50 kWh, which is the commoner case.
- **Test:** `TestCancellingAgainAfterALateRestoreVoidsOnlyACutThatNoPlanShows` in internal/decide/owner, whose first check shows what is paid with no second cancel, and `TestOnlyACancelAfterItsEndDeniesASuspendedCut` in internal/state/control
