# A small run said that no guard had failed, and not that three were never applied
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** `rebound demo` rebounded to 106.5% and printed "Guards failed: none".
- **Cause:** `delivered`, `reported` and `feeder_rebound` were skipped under 1,000 homes without a word.
- **Fix:** The result lists them in `too_small_to_judge`, and the summary and the report say so.
- **Test:** `TestARunSaysWhichGuardsItWasTooSmallFor` in internal/verify/judge/judge_test.go
