# A device's row with another home was counted as unchanged
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A new rating and a removal each got 200, and did nothing.
- **Cause:** The device was not in the named home, which was taken for an old removal.
- **Fix:** The homes are compared first. The removal of an unknown device is skipped and named.
- **Test:** `TestARowThatWouldDoHarmInSilenceIsChallenged` in internal/state/control/misread_test.go
