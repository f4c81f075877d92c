# `device conform` failed a sound device whose clock was far off
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** examples/device, two hours slow, failed the check of adopting.
- **Cause:** The check answered one question, and such a device needs two.
- **Fix:** It answers a second report first. Its plans also keep to a floor of 12 °C now.
- **Test:** `TestADeviceWhoseOwnClockIsFarOffPasses` in internal/verify/conform/conform_test.go
