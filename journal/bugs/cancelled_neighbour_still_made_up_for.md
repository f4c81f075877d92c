# An event still made up for the recovery from a cut that was cancelled

- **Status:** fixed
- **Found by:** the independent test of the fixes to events
- **How it showed:** A fleet-wide event asked 51 kW, just after one feeder's booked cut, which took those homes to their programme's limit. That cut was cancelled hours ahead, and homes gave 196 kW. With the cancel before the call, they gave about 95.
- **Cause:** The other feeder promised [the ask and the recovery together](small_call_refused_beside_recovery.md), and nothing let it off. The expected recovery also outlived the cut that caused it.
- **Fix:** Sections work the recovery out again with each expectation. The coordinator logs an `Ease`: the share of their promises, by minute, that the operator's promise can now do without. Plans, expectations and reports go by what is then owed. That covers a shortening and an amendment too, and is undone if the recovery comes back.
  Lowering the promises themselves would let another call take those kW, and could then not be undone.
- **Cost:** The kW that are spared are offered to no other call. Nothing is eased before format 6, or in a cut's last quarter of an hour.
- **Test:** `TestAnEventMakesUpForARecoveryOnlyWhileThatIsExpected` and `TestAnEventMakesUpAgainForARecoveryThatIsBack` in internal/state/control
