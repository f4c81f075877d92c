# A corrected history left the weekly pattern that the wrong one showed
- **Status:** fixed
- **Found by:** `TestAnyRunOfImportsIsJudgedAsTheLatestFiguresWouldBe`
- **How it showed:** With every kept hour right, other load was foreseen in one run at 47 kW where it was 34.
- **Cause:** A feeder's sums for each hour of the week took an imported hour only when it was new. So they kept wrong and shelved loads, and the draws of devices whose history came later.
- **Fix:** After every import they are summed again from the kept hours of the feeder's transformers.
- **Test:** `TestAnyRunOfImportsIsJudgedAsTheLatestFiguresWouldBe` in internal/decide/forecast
