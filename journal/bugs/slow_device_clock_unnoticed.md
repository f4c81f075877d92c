# Slow clocks went unnoticed
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Two thirds of the devices followed their plans 20 minutes late. None was named, and the report was 0.4 kW a home too high.
- **Cause:** A report's time was believed up to three hours back.
- **Fix:** Reports whose age stays steady and over five minutes show a wrong clock. The device is named, dated by arrival, not promised, and charged as overriding. A link with such a steady delay is treated alike.
- **Test:** `TestAClockThatStaysWrongIsFoundAndABacklogIsNot` in internal/decide/forecast/belief_test.go
