# Coarse sensors missed a change of wind in a cut

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A wind dropped in a cut. 1.15 to 1.19 kW a home was reported for 0.91, and 68% of the promise was delivered.
- **Cause:** Mirrors with coarse sensors went by the zone's weather, which held heavy houses did not correct.
- **Fix:** The zone is [audited](../auditing-the-weather.md): weather and houses are fitted together to four hours of energy totals and readings. 1.11 is now reported for 1.10, and 87% delivered. The quarter hours after the change are still up to 0.18 out.
- **Test:** `TestCoarseSensorsShowAChangeOfWeatherAroundACut` in internal/decide/forecast
