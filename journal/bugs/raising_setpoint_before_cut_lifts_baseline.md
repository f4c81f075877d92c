# A setpoint raised just before the cut lifted the baseline
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Those homes had 0.59 kWh, and their neighbours 0.41.
- **Cause:** The model of the thermostat went on copying the real one until the plan first bound.
- **Fix:** A heater counts as disturbed from when its setpoint is raised.
- **Test:** `TestASetpointRaisedBeforeTheCutLiftsNoBaseline` in internal/decide/forecast/belief_test.go
