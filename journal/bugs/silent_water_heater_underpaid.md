# A water heater that was silent for minutes at a time was underpaid

- **Status:** fixed
- **Found by:** `acceptance -winter`, whose devices report every 225 s
- **How it showed:** Reports and pay were 5 to 10% low. In the simulator, at that interval, water heaters' baseline was 30% low, and the report 0.10 kW a home.
- **Cause:** In a silence, the water that was used was taken to be heated at once, but no faster than the element could. A shower takes heat several times as fast, and the rest was dropped.
- **Fix:** The thermostat is run through silences of up to half an hour. After a longer one, what the element could not have made up is still owed. On three seeds the report's bias is now -0.012 to +0.010.
- **Test:** `TestTheReportIsTrueOfWaterHeatersThatSeldomReport` in internal/verify/sim/virtual
