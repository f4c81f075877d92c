# Light houses on a level load rebounded far above their peak

- **Status:** fixed
- **Found by:** the final check of 46424c50
- **How it showed:** One cut of two hours, of 400 similar light houses on a level load, rebounded to 158% with no fault. A smaller ask reached 101%. The default houses, or the default shape of load, stayed within 104% in virtual runs.
- **Cause:** The cut was deeper than the ceiling's room could repay, and every home that fell due went ahead of the ceiling. Sizing did not count that on feeders under 800 homes.
- **Fix:** [The ceiling comes first](../ceiling-before-the-six-hours.md). Four seeds now reach a mean of 100.4%, and 101.4% at most.
- **Test:** `TestLightHousesOnALevelLoadMakeNoNewPeak` in internal/verify/sim/virtual
