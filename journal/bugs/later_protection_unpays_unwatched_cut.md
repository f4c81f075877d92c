# Later protection took pay off a cut that no server watched

- **Status:** fixed
- **Found by:** the independent test of the fixes to pay and keys
- **How it showed:** Homes gave 53 kWh, and were settled 30.
- **Cause:** 2f2cbffa let protection's present share stand in for the whole gap.
- **Fix:** It stands in only from when the orders began.
- **Test:** `TestAnOrderThatBeginsAfterAnUnwatchedCutTakesNothingFromIt` in internal/decide/settle
