# A suspended event cut homes that had been replanned twice since the backup

- **Status:** fixed
- **Found by:** the script of [suspended_event_still_cuts](suspended_event_still_cuts.md), which faulted in 8 runs of 22
- **How it showed:** One to four homes in touch were held for up to 90 minutes of a suspended cut. In the owner's rig it needs no silent home.
- **Cause:** A device that sent back a plan two or more versions past the backup's was taken to owe an hour at rated power, for the plans in between. That held even where all of them were for a cut still to come. A home that owes was not simply let go, but left to recover from a cut that it had not made. Whether a street was replanned twice before the servers stopped was chance.
- **Fix:** A warm home whose plan has not begun owes nothing for the plans in between, unless another restore came between them. Any other is still charged, but its plan is withdrawn like one that has not begun, as far as there is room. The first rule needs format 6.
- **Test:** `TestHomesThatWereReplannedAfterTheBackupAreFreedOfASuspendedCut` and `TestOnlyACoolHomeOwesHeatForPlansThatWereLostBeforeItsLast` in internal/decide/owner
