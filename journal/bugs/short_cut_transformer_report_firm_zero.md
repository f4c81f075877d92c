# A transformer's report of a 12-minute cut had a firm figure of 0
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Its mean was 22 kW.
- **Cause:** A quarter hour that passed the cut's end was left out.
- **Fix:** Its part in the cut is worked out from the cut's energy.
- **Test:** `TestATransformersFirmPowerReachesTheEndOfTheCut` in internal/decide/settle/report_test.go
