# An operator's raised limit outlasted a smaller nameplate
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 90 kW stayed in force on 24.5, with no confirming.
- **Cause:** Only the imported limit was doubted.
- **Fix:** A nameplate that falls below the limit which would be in force needs confirming.
- **Test:** `TestARowThatWouldDoHarmInSilenceIsChallenged` in internal/state/control/misread_test.go
