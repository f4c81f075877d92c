# A car that waited for its own timer was paid in full

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Eight cars that charge from 23:00 were plugged in during an afternoon cut. Each was credited 7.2 kW, so heaters were let go, and the event gave nothing.
- **Cause:** A timer was noticed only with no plan in force, and never from history.
- **Fix:** A car whose starts keep to one hour has no baseline before it. One that leaves a turn unused is found out too, and its charger earns nothing for a cut in that visit. A car with no history is still believed until its first turn.
- **Test:** `TestACarWhoseHistoryShowsATimerHasNoBaselineBeforeThat` and `TestACarThatLeavesItsTurnUnusedIsFoundToHaveWaitedSinceItCame` in internal/decide/forecast; `TestOnlyWhatWasGivenIsCredited` in internal/decide/settle
