# A reset got 404 and took effect

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The device of an unenrolled home was locked out when the home returned.
- **Cause:** The reset was committed, and then no password could be read.
- **Fix:** It is refused as it is applied.
- **Test:** `TestADeviceThatHasLeftIsNotReset` in internal/state/control/requests_test.go
