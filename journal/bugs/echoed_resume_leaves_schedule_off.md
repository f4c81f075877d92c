# One lost order leaves a thermostat's schedule off

- **Status:** fixed
- **Found by:** the independent test of the hub after a5741bfa
- **How it showed:** The order to resume was echoed for six seconds and lost. The thermostat stayed in Manual.
- **Cause:** Only setpoints were sent twice when echoed.
- **Fix:** The order to resume is too.
- **Test:** `TestAScheduleIsResumedThoughAnOrderIsEchoedOrHalfTaken` in internal/hub/steward, and `TestAScheduleIsResumedByWhatDiffers` in internal/hub/homeassistant
