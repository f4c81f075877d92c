# Preheating began five hours before a cut

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 38 of 100 plans raised the setpoint from the call on.
- **Cause:** A boost has no start, and was given to homes that were capped already.
- **Fix:** A home that is held before the time for preheating gets no boost until a later round.
- **Test:** `TestNoHomeIsBoostedOverTwoHoursBeforeACut` in internal/decide/owner
