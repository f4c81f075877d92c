# A slip in a season's dates erased its unpaid events

- **Status:** fixed
- **Found by:** the test of the operator's tools at 046e874a
- **How it showed:** With a retention of 3 days, a first day that was wrong for an hour erased an event for which 12.4 kWh was owed.
- **Cause:** Retention spared seasons by their present terms, and only a change of the retention itself started a wait.
- **Fix:** From format 6, narrowing or removing a season that has begun stops all erasing for a day, and raises `retention_shortened`. It asks for no confirmation.
- **Test:** `TestANarrowedSeasonKeepsItsRecordForADay` in internal/state/control
