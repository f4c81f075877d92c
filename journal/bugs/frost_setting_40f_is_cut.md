# A frost setting of 40 °F was read as 40 °C
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Such homes were held with a floor of 1.9 °C.
- **Cause:** Only setpoints above 40 were converted.
- **Fix:** Any above 32 is. A thermostat that is truly set between 32 and 40 °C gets no plan.
- **Test:** `TestAFrostSettingInFahrenheitIsNotAHotRoom` in internal/decide/intake/device_test.go
