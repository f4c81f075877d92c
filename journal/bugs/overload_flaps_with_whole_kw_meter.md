# The overload alarm flapped with a meter in whole kW
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** At 79 kW on a limit of 49 it was on for 1 minute of 45.
- **Cause:** Three equal readings were dropped as frozen, and a lack of readings cleared the alarm.
- **Fix:** Only the intake says what is frozen. Without readings, a standing alarm goes by the estimated load.
- **Test:** `TestOverloadIsSeenByEverySoundMeter` in internal/decide/forecast/overload_test.go, and `TestOverloadOutlastsAMeterThatStops`
