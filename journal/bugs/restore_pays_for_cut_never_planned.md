# A late restore pays for a cut that was cancelled

- **Status:** open
- **Found by:** the independent test of the fixes to pay and keys
- **How it showed:** An event is cancelled after the backup, which is restored two hours after its end. No home was held, and 46 kWh are paid, as unconfirmed.
- **Cause:** Devices whose plans have ended send back only a version, and a day with a cut uses as much as one without. So a cut that was made looks like one that was cancelled.
- **Fix:** None yet. Paying only where a plan names the event was tried, and paid nothing for a real cut of 50 kWh, which is the commoner case. Cancelling again should void the estimate, but a cancel after the end does not reach the shards.
- **Test:** knownbugs/upkeep/restore_pays_for_cut_never_planned.py
