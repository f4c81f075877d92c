# Releases counted on medical neighbours to give up their heat

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 70 kW on a limit of 58.8.
- **Cause:** The check and the reconciler had different tests for who yields.
- **Fix:** Both use `State.Yields`.
- **Test:** `TestReleasesCountOnNoExcludedNeighbourToYield` in internal/decide/owner
