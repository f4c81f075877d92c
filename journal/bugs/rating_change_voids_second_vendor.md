# After a rating was lowered, a second vendor's history was not added

- **Status:** fixed
- **Found by:** an outside check of 6bd6f85
- **How it showed:** The forecast was 250 kW where 200 was true.
- **Cause:** Which devices an hour had was worked out by comparing ratings then and now.
- **Fix:** Each device's imported hours are kept, and the sum is added up again from those. See [the options](../histories-in-parts.md).
- **Test:** `TestPartsOfAHistoryAddUpAcrossAChangeOfRatings` in internal/decide/forecast
