# A steady climb in load had a sound meter set aside, which hid the overload

- **Status:** fixed
- **Found by:** a lead from the review of 83ba994
- **How it showed:** With load rising by 0.8 kW a minute, 16 of 20 sound meters were named `unrelated`. A faulty meter's readings raise no `overload`.
- **Cause:** On a quiet street, steps that no heater explained counted against the meter, and a ramp makes one every time.
- **Fix:** Only switches that the meter misses can name it.
- **Test:** `TestASteadyRampLeavesAMeterSound` in internal/decide/intake/meter_test.go
