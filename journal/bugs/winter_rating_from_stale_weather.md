# Weather from six weeks ago proposed a winter rating
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 66.9 kW was proposed on a nameplate of 49.
- **Cause:** The last point was held level for ever.
- **Fix:** The points must reach to within three hours of both ends of the 48.
- **Test:** `TestWeatherThatMissesPartOfTheDayRatesNothing` in internal/decide/forecast/other_test.go
