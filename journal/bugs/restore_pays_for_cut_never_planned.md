# A late restore pays for a cut that was cancelled

- **Status:** open for devices that keep only the version of a plan that has ended, as the protocol allows and 046e874a does. Mended for the hub and package device
- **Found by:** the independent test of the fixes to pay and keys
- **How it showed:** An event is cancelled after the backup, which is restored two hours after its end. No home was held, and 46 kWh are paid, as unconfirmed.
- **Cause:** Devices whose plans have ended send back only a version, and a day with a cut uses as much as one without. So a cut that was made looks like one that was cancelled.
- **Fix:** In part. The hub and package device now send back the whole of a plan that has ended, and a withdrawal with no caps says when its cut ended. In the rig, cancelled cuts are paid nothing, where they were paid 21 and 31 kWh. A real one of 50 kWh is paid 46, where it was paid 32. One that was shortened to 30 minutes, and gave 12 kWh, is paid 12, where it was paid 20 to 22: minutes after the end of the last plan's cut earn nothing, though the restored event lasts two hours.
  For other devices nothing is left that tells the two apart: versions rise with withdrawals as with replans. An operator who shortens such an event to nothing voids it, unless the backup or a device has a plan for it. Paying only where a plan names the event was tried, and paid nothing for a real cut of 50 kWh, which is the commoner case. Voiding it on a second cancel [erased earned pay](recancel_after_restore_erases_real_pay.md).
- **Test:** `TestPlansThatHaveEndedTellACancelledCutFromARealOne` and `TestACutThatWasShortenedAfterTheBackupIsPaidForWhatWasMade` in internal/decide/owner. `TestACancelledCutIsStillPaidWhereDevicesKeepOnlyVersions` is expected to fail
