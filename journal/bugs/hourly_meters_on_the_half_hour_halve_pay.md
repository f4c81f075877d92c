# Hourly meters in a half-hour time zone halved pay

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** Newfoundland's meters turned a true 531 kWh into a final 274.
- **Cause:** The cut was tested against the hours of UTC, and not the readings' own.
- **Fix:** Each meter keeps when its readings begin. It counts for the holdout only if the cut keeps to those, and corrects a row by them.
- **Cost:** It needs level 8. Rows that were final before keep their figures.
- **Test:** `TestHourlyMetersCountOnlyIfTheCutKeepsToTheirOwnHours` in internal/decide/settle
