# An event's `admitted_kw` could be above the mean of its steps

- **Status:** fixed
- **Found by:** the final check of 46424c50
- **How it showed:** Five events in five loads with faults, such as 46.4 kW against 43.2.
- **Cause:** `admitted_kw` was the mean of each minute that plans could reach, and a step showed its worst minute. The two differ where plans miss the first minutes, and where homes that catch up take more of one quarter hour than of the next.
- **Fix:** Each step is promised one figure, its least, and `admitted_kw` is the mean of those by length.
  The same loads once had a step that asked for 77 kW get 25, beside one that asked for 50 and got 33. That came again in 1 of 560 drawn shapes: the deep step began ten minutes after another cut, and its own minutes had less to give. The shallower steps came later and took nothing from it, so the answer is right, and the manual now says so.
- **Test:** `TestAShapeIsAdmittedTheMeanOfItsSteps` in internal/state/control, and `TestEachStepOfAShapeGetsItsShare` in internal/verify/sim/virtual
