# A late restore pays for a cut that was cancelled

- **Status:** open
- **Found by:** the independent test of the fixes to pay and keys
- **How it showed:** An event is cancelled after the backup, which is restored two hours after its end. No home was held, and 46 kWh are paid, as unconfirmed.
- **Cause:** Devices whose plans have ended send back only a version, and a day with a cut uses as much as one without. So a cut that was made looks like one that was cancelled.
- **Fix:** In part. An operator who shortens such an event to nothing voids it, unless the backup or a device has a plan for it. Paying only where a plan names the event was tried, and paid nothing for a real cut of 50 kWh, which is the commoner case. Voiding it on a second cancel [erased earned pay](recancel_after_restore_erases_real_pay.md).
- **Test:** The first check of `TestCancellingAgainAfterALateRestoreVoidsOnlyACutThatNoPlanShows`, in internal/decide/owner, shows what is paid without that step
