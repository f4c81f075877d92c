# The new start of a shaped OpenADR event was confirmed and ignored

- **Status:** fixed
- **Found by:** a test of 48357e75 on real servers
- **How it showed:** After a shortening, a `PUT` of 18:00 got 200 and read back so, but the cut stayed at 17:00.
- **Cause:** The intervals that were filled in had starts of their own, which overrule the period's. A client's own such intervals did the same.
- **Fix:** Intervals that are left out move with the start. Shown intervals that are sent back under another start get 400.
- **Test:** `TestANewStartMovesIntervalsThatHaveTheirOwn` in internal/operate/openadr
