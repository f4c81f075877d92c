# After a backup from before level 7 is restored, a cancelled cut can be paid

- **Status:** open
- **Found by:** following the runbook on real servers, with a backup of 5446114d
- **How it showed:** A cut for 30 homes was booked, backed up and cancelled. The homes served another event that night, and the backup was restored 15 hours after the cut. Within seconds of the servers' start, every row was final, with 34.8 kWh in all. After `finish-upgrade` no row was held, so no ruling was taken, and the statement paid it. From a backup at level 7, the same rows were held.
- **Cause:** A restored cluster has its backup's level. Lost plans are booked at each device's first report, and at level 6 a saved account has no place for [what is in doubt](../rows-held-for-a-ruling.md). So it is paid as estimated, before anyone can raise the level.
- **What avoids it:** Raising the level before devices can report, as the runbook says. All 34.8 kWh was then held.
- **Not tried:** Founding every restored cluster at the latest level. All its servers are new, but gateways may not be, and going back would need another restore. Making the rows wait at level 6 is not enough, since the next owner would not know of the doubt.
- **Test:** `TestACancelledCutIsStillPaidAfterARestoreAtLevel6` in internal/decide/owner expects the payment
