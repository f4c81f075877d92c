# A call that its ceiling refused was told that the rest was promised
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The only other event had 0.01 kW a home.
- **Cause:** Any overlapping event took the blame.
- **Fix:** Other events are named only if the call would get materially more without them.
- **Test:** `TestARefusalNamesTheCeilingThatCausedIt` in internal/decide/planner/offer_test.go
