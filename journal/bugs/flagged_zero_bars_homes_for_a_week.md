# A value that was marked as none barred homes for a week

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** After one interval of such zeros, the next call got 0 kW.
- **Cause:** `oadrDataQuality` was ignored, and the zero stood for the week's lowest setpoint.
- **Fix:** A value of bad quality or none is passed over, and so is a setpoint of zero.
- **Cost:** A zero that version 0.8 stored still counts until its week is over.
- **Test:** `TestReadingsComeInEveryFormThatClientsSend` in internal/bridge/vtn
