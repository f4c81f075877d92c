# A long outage of the servers settled every home on its estimate
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** All 40 rows were final and unconfirmed at the first tick.
- **Cause:** The servers' absence counted as the devices' silence.
- **Fix:** Absences of over 20 minutes do not count. A silent home can stay provisional for that much longer.
- **Test:** `TestTheServersAbsenceIsNotTheDevicesSilence` in internal/decide/settle/facts_test.go
