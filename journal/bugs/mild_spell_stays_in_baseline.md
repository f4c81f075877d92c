# A mild spell stayed in the baseline

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With half-degree sensors, warmth that ended half an hour before a cut left 1.01 kW a home reported for 1.25.
- **Cause:** Coarse surveys moved the zone's weather slowly, and held homes were not heard for 40 minutes.
- **Fix:** The zone is [audited](../auditing-the-weather.md): weather and houses are fitted together to four hours of energy totals and readings.
- **Test:** `TestCoarseSensorsShowAChangeOfWeatherAroundACut` in internal/decide/forecast
