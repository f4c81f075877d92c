# A new level moved an OpenADR cut that was counted from now

- **Status:** fixed
- **Found by:** the test of clients and connectors at 046e874a
- **How it showed:** Twenty minutes after the call, a new level put the cut off by twenty minutes.
- **Cause:** The amendment read the stored "now" against the present time.
- **Fix:** An update is read once, against the first meaning of "now", and the amendment uses that reading.
- **Test:** `TestANewLevelKeepsWhatNowMeant` in internal/operate/openadr
