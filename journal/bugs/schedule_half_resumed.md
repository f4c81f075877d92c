# A schedule is only half resumed

- **Status:** fixed
- **Found by:** the independent test of the hub after a5741bfa
- **How it showed:** A thermostat in auto and Program ended in auto and Manual.
- **Cause:** The driver sent only the mode if both differed, and the schedule was forgotten at any change of preset.
- **Fix:** The driver sends both, and the schedule is owed while either is still manual.
- **Test:** `TestAScheduleIsResumedThoughAnOrderIsEchoedOrHalfTaken` in internal/hub/steward, and `TestAScheduleIsResumedByWhatDiffers` in internal/hub/homeassistant
