# An event that can give nothing goes on expecting a little

- **Status:** fixed
- **Found by:** a test that failed now and then
- **How it showed:** With every home excluded, an event still expected a remainder, in 1 run of 13.
- **Cause:** A change of under 5% of the promise was never told.
- **Fix:** A fall to zero, or a rise from it, always is.
- **Test:** `TestAFallToNothingIsNewsHoweverSmall` in internal/decide/coordinator
