# Correcting a device's kind dropped its strips
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A furnace with 10 kW of strips became a heat pump with none.
- **Cause:** A change of kind reset the blank cells, and the doubt applied only to equal kinds.
- **Fix:** A known device keeps its values, and any loss of strips needs confirming.
- **Test:** `TestWhatARowLeavesBlankStays` in internal/state/control/misread_test.go; `TestARowThatWouldDoHarmInSilenceIsChallenged` there too
