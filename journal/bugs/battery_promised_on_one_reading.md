# A battery was promised on a false figure for its home's load
- **Status:** fixed
- **Found by:** a test of work that was not released
- **How it showed:** One high first reading made 2.4 kW the forecast for a home that draws 0.9. A home's 0.6 kW became 1.8 when it moved to a busier feeder, and 2.4 when half of its neighbours left.
- **Cause:** The load was the mean of its readings, even of one, and was kept as a multiple of the feeder's typical home.
- **Fix:** A home starts as no more than typical, with the weight of 15 readings. When homes come or go, the multiple is worked out again so that the watts stay.
- **Test:** `TestAKettleInABatterysFirstReportIsNotForeseenForTheWholeCut` and `TestABatterysHomeLoadSurvivesMoves` in internal/decide/forecast/household_test.go
