# A slow weather feed undid a later one

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A mild forecast ended after the cold snap was confirmed, and the forecast load fell from 124 to 56 kW.
- **Cause:** Weather had nothing to check a stamp against.
- **Fix:** Each zone keeps the spans of its last feeds. A late feed is refused only if it overlaps one, so observations and forecasts can come side by side.
- **Test:** `TestLateWeatherReplacesNoLaterHours` in internal/state/control/requests_test.go, and `TestEveryChangeKeepsItsPlaceAndItsFirstAnswer` in internal/server/everychange_test.go
