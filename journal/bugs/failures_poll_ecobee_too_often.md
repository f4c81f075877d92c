# Failing reads polled ecobee's summary too often

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** It was polled over 40 times in 20 minutes, where ecobee allows seven.
- **Cause:** Only surveys tried a failing cloud, and each success let the reads fail again.
- **Fix:** Between surveys, a look at one thermostat tries it.
- **Cost:** None.
- **Test:** `TestABridgeThatCannotWriteSaysSo` in internal/bridge/account
