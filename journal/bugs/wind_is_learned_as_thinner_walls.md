# A wind was learned as thinner walls

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With steps of 0.28 °C and a wind that rose in the cut, 1.17 kW a home was reported for 1.37.
- **Cause:** Trackers put a shared miss down to the weather only if it was sudden beyond the sensors' blur. Otherwise the next fit took it.
- **Fix:** The zone is [audited](../auditing-the-weather.md): weather and houses are fitted together to four hours of energy totals and readings. 1.20 is now reported for 1.21, with a quarter hour 0.19 out.
- **Test:** `TestCoarseSensorsShowAChangeOfWeatherAroundACut` in internal/decide/forecast
