# A promise ignored a forecast that had turned warmer
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 197 kW were admitted for an hour in which the heat pumps would draw 75.
- **Cause:** The earlier forecast is kept until the houses decide, which they cannot do before the hour comes.
- **Fix:** Until then promises and reassessments count only the heating that the warmer forecast leaves. Headroom still goes by the colder.
- **Test:** `TestAPromiseGoesByTheWarmerOfTwoForecasts` in internal/decide/planner/offer_test.go
