# OpenADR readings with no duration were refused

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** No thermostat came into touch through a client that sends only a start, as OpenLEADR does.
- **Cause:** A duration was required.
- **Fix:** It is taken as five minutes. A value that is dated at about the present is taken to end its interval.
- **Cost:** None.
- **Test:** `TestReadingsComeInEveryFormThatClientsSend` in internal/bridge/vtn
