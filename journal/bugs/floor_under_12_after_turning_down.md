# A plan withheld heat under 12 °C once its resident turned down
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** An offline thermostat set to 13 °C did not heat a house at 11 °C.
- **Cause:** The floor was only a distance below the setpoint.
- **Fix:** It is now a rule of the protocol that under 12 °C a device heats as its thermostat would. Firmware built before this keeps the old behaviour while it is offline.
- **Test:** `TestNoPlanWithholdsHeatUnderTwelveDegrees` in device/care_test.go
