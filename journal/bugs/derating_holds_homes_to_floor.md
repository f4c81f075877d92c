# A derating held the last homes to their floors

- **Status:** open in part. No home reaches its floor in the script, but now and then two pass its mark.
- **Found by:** the review of 83ba994
- **How it showed:** One had no heat in 323 of 330 minutes.
- **Cause:** Homes were let go only with a wide margin, however cold the rest were.
- **Fix:** A home that nears its floor may leave up to the ledger's ceiling. The coldest in the script still falls about 2.1 °C, and one run in four, on the builds along the way, had two homes past its mark of 2.2.
- **Test:** `TestDeratingBelowTheNormalDrawTakesNoHomeToItsFloor` in internal/decide/owner, and knownbugs/plans/derating_holds_homes_to_floor.py for what is left
- **Since homes leave out of step:** the coldest falls about 0.1 °C further, and two runs of five had two homes past the mark, though none reached the floor. Waiving that rule far over the limit held in six runs of six, but took homes to their floors in the test, and was dropped.
  In seven more runs of each, side by side, the coldest home fell to between 18.68 and 18.96 °C (mean 18.78), against 18.75 to 18.91 (mean 18.83) at 7799c8f. The mark is 18.8 and the floor 18.5. One of the seven faulted, and none at 7799c8f.
