# A refused OpenADR event blocked holds for a day

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** Events that were answered with 460 raised no alarm, were sent every minute, and kept the next cut from holding anybody.
- **Cause:** Errors were passed over.
- **Fix:** A code from 400 to 499 leaves the thermostat with what it had, and raises `cloud_rejects_hold`.
- **Cost:** None.
- **Test:** `TestARefusedChangeLeavesWhatTheThermostatHad` in internal/bridge/vtn
