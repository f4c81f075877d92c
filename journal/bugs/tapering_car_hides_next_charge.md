# A car that slowed as it filled hid its next charge

- **Status:** fixed
- **Found by:** a trial on real servers
- **How it showed:** Tonight's list missed transformers with cars, and they got no turns.
- **Cause:** The car's last `car_most`, of 1.5 kW, was taken for the power of every later visit.
- **Fix:** Visits to come, and turns, go by what it drew while it was far from full.
- **Test:** `TestACarThatSlowedAsItFilledIsExpectedAtFullPowerNextTime` in internal/decide/forecast
