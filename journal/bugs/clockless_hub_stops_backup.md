# A hub with no clock forbids its battery to supply the home

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** By reading: that could stop it backing up its home in an outage.
- **Cause:** The fallback bounded both directions.
- **Fix:** Behind a hub it bounds only charging.
- **Test:** `TestABatteryWithNoClockMayBackUpItsHome` in internal/hub/steward
