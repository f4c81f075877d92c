# Downtime used up the wait for house meters

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** After 49 hours down, rows became final at once, with no meters.
- **Cause:** Time with no owner was added only to the wait for devices.
- **Fix:** It is added to both.
- **Cost:** None.
- **Test:** `TestDowntimeDoesNotUseUpTheWaitForMeters` in internal/decide/settle
