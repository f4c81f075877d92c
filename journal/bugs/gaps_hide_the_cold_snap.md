# Gaps in the weather hid the cold snap

- **Status:** fixed
- **Found by:** a test of connectors at b74b1ce9
- **How it showed:** With no readings from midnight to 07:00 in the four coldest nights, the estimate was 18 kW for 26, with no word.
- **Cause:** A day with a gap of over six hours, even in its recovery, was left out in silence.
- **Fix:** A recovery is played across a gap of up to twelve hours, with a warning. Any day left out that may be colder than those played gets a warning too.
- **Cost:** None.
- **Test:** `TestFlawedWeatherGivesTheCleanFilesDayOrAWarning` in internal/verify/sim/estimate
