# After a reconnect surge, silent homes were promised
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A call on a feeder that had been silent for five minutes got 98 kW.
- **Cause:** Each returning device raised the usual gap between reports, until silent meant 45 minutes.
- **Fix:** A sample of the usual gap between reports is the shorter of a device's last two gaps, so a return is none. A slow fleet takes one more report to be learned.
- **Test:** `TestASurgeOfReturnsHidesNoSilence` in internal/decide/owner/silence_test.go
