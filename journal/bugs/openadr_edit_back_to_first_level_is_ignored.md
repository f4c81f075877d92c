# An OpenADR update back to the first level kept the amended one

- **Status:** fixed
- **Found by:** the test of clients and connectors at 046e874a
- **How it showed:** A longer cut at level 1 was booked at the 1 kW a home that the control room had set.
- **Cause:** Values were compared only with the last body.
- **Fix:** Values that come with a new end are compared with the event, while that can be amended.
- **Test:** `TestAnExtensionHasTheValuesThatItGives` in internal/operate/openadr
