# After a restore, a raised target was paid at the backup's depth

- **Status:** fixed
- **Found by:** a test of the fixes to pay
- **How it showed:** The target was more than doubled after the backup, which was restored 75 minutes after the cut. The homes gave 110 kWh, and their rows paid 71, all final.
- **Cause:** As homes catch up, a deeper cut's lack passes through the band that bore out the backup's.
- **Fix:** As for [a halved target](restore_overpays_halved_target.md): the minutes are held.
- **What is left:** What is held is the backup's depth, so a ruling pays no more than that for homes that were already in the cut.
- **Test:** `TestATargetThatMovedAfterTheBackupIsPaidAsMadeOrHeld` in internal/decide/owner
