# The console shows old figures as current, and unknown ones as known

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Ended orders stayed in force, and a forecast of the power's return stood for 50 minutes. A freeze's banner went with the majority. After a failover, tiles read 0 and 34% reporting. Silent homes read as a transformer that cannot be saved, an unheard device ran normally, and an export had a rebound of 0 during the cut.
- **Cause:** Costly screens were drawn once. The answers had no way to say unknown, or the page ignored it.
- **Fix:** A part of a screen can keep itself current, and gives its age if it cannot. A status counts `awaited` devices, and an overload's remedy can be `unknown`. The rest say unknown, or are blank.
- **Test:** `TestProtectionsScreensAreCurrentAndTrue`, `TestSilenceIsNotTakenForAnAnswer`, `TestWhenPowerReturnsKeepsCurrent` and `TestTheSeasonsExportHasNoReboundDuringACut` in internal/operate/console
