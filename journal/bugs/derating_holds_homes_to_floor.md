# A derating held the last homes to their floors

- **Status:** fixed, with little to spare
- **Found by:** the review of 83ba994
- **How it showed:** One had no heat in 323 of 330 minutes.
- **Cause:** Homes were let go only with a wide margin, however cold the rest were.
- **Fix:** A home that nears its floor may leave up to the ledger's ceiling. The coldest in the script still falls about 2.1 °C, and one run in four, on the builds along the way, had two homes past its mark of 2.2.
- **Test:** `TestDeratingBelowTheNormalDrawTakesNoHomeToItsFloor` in internal/decide/owner
- **Since homes leave out of step:** the coldest falls about 0.1 °C further, and two runs of five had two homes past the mark, though none reached the floor. Waiving that rule far over the limit held in six runs of six, but took homes to their floors in the test, and was dropped.
