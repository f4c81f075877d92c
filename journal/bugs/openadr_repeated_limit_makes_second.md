# A copy of an updated OpenADR limit made a second order

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** The old, lower limit came back, and outlasted the `DELETE`.
- **Cause:** A copy was compared only with the latest body.
- **Fix:** It is also known by the first body's digest. Limits made by 046e874a have none.
- **Test:** `TestACopyOfALimitsFirstBodyUndoesNothing` in internal/operate/openadr
