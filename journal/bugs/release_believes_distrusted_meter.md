# A release in a freeze believed the distrusted meter

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With a meter that drifted 15 kW low, 17 homes were released where 15 fitted.
- **Cause:** Releases and withdrawals took the live forecast, with a reserve that left out doubted meters and hidden load.
- **Fix:** They keep the forecast from before the freeze, and those two parts of the reserve, as the planner does.
- **Test:** `TestAMeterThatDriftsLowInAFreezeAdmitsNoMoreReleases` in internal/decide/owner
