# A power cut with no end counted as a reduction
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The baseline stayed at 0.43 kW a home while the power was off.
- **Cause:** The note made a cut of no length, over what the uptime had shown.
- **Fix:** The uptime gives the end, and the story leaves it out.
- **Test:** `TestOnlyACredibleSpanIsTakenForAPowerCut` in internal/decide/forecast/belief_test.go
