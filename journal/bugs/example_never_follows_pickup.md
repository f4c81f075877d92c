# The example device declares a pickup that it never follows

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** It started no schedule after a power cut.
- **Cause:** Package `device` declares *PicksUp* by default, and the example cannot tell when its power failed.
- **Fix:** The example leaves the ability out, and `rebound device conform --hands-on` checks any device that declares it.
- **Test:** `TestEachPlantedBugFailsItsCheck` in internal/verify/conform
