# OpenADR readings in two messages were refused

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** No thermostat came into touch where temperatures and run times came apart.
- **Cause:** Quantities were joined only within one message.
- **Fix:** The last six incomplete intervals are kept for each thermostat.
- **Cost:** None.
- **Test:** `TestReadingsComeInEveryFormThatClientsSend` in internal/bridge/vtn
