# A cancel in preheating between two other cuts made a new peak

- **Status:** fixed
- **Found by:** the final check of 46424c50
- **How it showed:** With an earlier cut that day and another booked for the next, a cancel in preheating took the feeder to 121 to 134% of its no-event peak. Nothing showed as outstanding.
- **Cause:** The owner and the planner disagreed about tomorrow's cut. To the owner it put the transformers under orders, so their homes were not planned for recovery alone. The planner left it out as too far ahead, and freed them as the earlier cut's time ran out.
- **Fix:** The owner goes by the orders that the planner can reach. Of 40 seeds, 9 passed 108% before, by up to 138%. None does now, and the worst is 104%.
- **Test:** `TestACancelBetweenTwoCutsMakesNoNewPeak` in internal/verify/sim/virtual
