# A second slip in a season raised no alarm

- **Status:** fixed
- **Found by:** the independent test of the operator's tools at 89d4a574
- **How it showed:** `retention_shortened` outlasted the correction, and its acknowledgement hid the next slip.
- **Cause:** One name was kept for a day, whatever happened.
- **Fix:** Each programme's former season is kept, until it is put back or the day is up.
- **Test:** `TestANarrowedSeasonKeepsItsRecordForADay` in internal/state/control
