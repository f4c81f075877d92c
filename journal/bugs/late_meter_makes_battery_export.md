# A late meter makes a battery export

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With the meter three seconds behind, the grid swung between -1.5 and 1.5 kW.
- **Cause:** Each change of supply passed for one of load.
- **Fix:** The load moves only as far as no power of the last ten seconds explains.
- **Test:** `TestALateMeterCausesNoExport` in internal/hub/steward
