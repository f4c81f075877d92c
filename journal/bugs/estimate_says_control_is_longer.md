# The estimate's words on residents contradicted its table

- **Status:** fixed
- **Found by:** a trial of b74b1ce9
- **How it showed:** It said that rebound controls homes "for longer", beside 4.6 hours against 6.7.
- **Cause:** The sentence was fixed text.
- **Fix:** It no longer compares them.
- **Cost:** None.
- **Test:** `TestTheHeadlinesFollowFromTheTables` in internal/verify/sim/estimate
