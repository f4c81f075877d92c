# A derating held the last homes to their floors

- **Status:** fixed, with little to spare
- **Found by:** the review of 83ba994
- **How it showed:** One had no heat in 323 of 330 minutes.
- **Cause:** Homes were let go only with a wide margin, however cold the rest were.
- **Fix:** A home that nears its floor may leave up to the ledger's ceiling. The coldest in the script still falls about 2.1 °C, and one run in four, on the builds along the way, had two homes past its mark of 2.2.
- **Test:** `TestDeratingBelowTheNormalDrawTakesNoHomeToItsFloor` in internal/decide/owner
