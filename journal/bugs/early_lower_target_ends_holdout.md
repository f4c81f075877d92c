# A lower target that began with its cut ended the holdout

- **Status:** fixed
- **Found by:** a test of the core at b74b1ce9
- **How it showed:** A cut of 360 kW was lowered to 300 three minutes before it began, and lost its holdout of 120 homes.
- **Cause:** The target was compared with the minute before it, which had no promise, so it passed for a raise.
- **Fix:** It is then compared with the call's ask.
- **Cost:** None.
- **Test:** `TestALowerTargetThatBeginsWithItsCutKeepsTheHoldout` in internal/decide/owner
