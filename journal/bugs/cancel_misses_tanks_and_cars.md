# A cancel misses devices that a later cut does not need

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With a lighter cut booked for later, 8 water heaters in 60 homes still had their old plans 45 minutes after a cancel.
- **Cause:** A new plan's restart slot was put at the end of its last cut, even if the plan ended sooner. The ledger refuses a slot after a plan's end, so the plan was dropped in every round.
- **Fix:** The slot moves to the end of such a plan. Where there is no room for that yet, the plan keeps one minute at the old slot until the next wave.
- **Test:** `TestAPlanThatEndsBeforeALaterCutBringsItsSlotForward` in internal/decide/planner/compile
