# An event that a restore had suspended still cut homes beside silent ones

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Homes in touch were held off for up to 79 minutes.
- **Cause:** Silent devices counted at rated power, which left no room to free even a home that had not been cut.
- **Fix:** Such a home is freed whenever that adds nothing to the no-event load.
- **Test:** `TestSuspendedEventCutsNoHomeInTouchBesideSilentOnes` in internal/decide/owner
