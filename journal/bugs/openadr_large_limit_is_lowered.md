# An OpenADR limit over 1,000,000 kW was lowered in silence

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** OpenADR showed 1,400,000 kW, and the order had 1,000,000.
- **Cause:** Only the operator API's schema checked the largest figure that an order holds.
- **Fix:** OpenADR refuses it too, and says what the largest is.
- **Test:** `TestALimitIsNeverLoweredInSilence` in internal/operate/openadr
