# After a reconnect surge, whole feeders stayed unarmed
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Three to six of ten feeders had no plan three minutes after they returned.
- **Cause:** With the usual gap inflated by the first to return, the later ones did not count as having been away.
- **Fix:** A sample of the usual gap between reports is the shorter of a device's last two gaps, so a return is none. A slow fleet takes one more report to be learned.
- **Test:** `TestEveryTransformerInASurgeOfReturnsIsArmed` in internal/decide/owner/silence_test.go; `TestASurgeOfReturnsHidesNoSilence` there too
