# A resumed schedule leaves a hold that undoes a later setting

- **Status:** fixed
- **Found by:** the independent test of the hub after a5741bfa
- **How it showed:** A resident overrode a cut with Resume Schedule. A day later they set 19 °C, and the hub set 21 °C.
- **Cause:** The hold was kept for the preset Manual, which any setpoint enters.
- **Fix:** A hold is forgotten 15 minutes after the thermostat returns to the preset from which its order moved it.
- **Test:** `TestAResidentWhoResumesTheirScheduleEndsTheHold` in internal/hub/steward
