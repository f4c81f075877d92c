# Two homes were not told of a cancel during an upgrade

- **Status:** fixed
- **Found by:** the final check of 46424c50
- **How it showed:** In one rolling upgrade from 046e874a, just after a leader on that release was killed, two homes that had been told of their booking heard of no cancel.
- **Cause:** That run was not traced. It fits [a post whose answer was lost](cancel_untold_after_late_answer.md), whose fix was off until the level rose to 6.
- **Fix:** [No cluster runs below level 6](../leaving-old-levels.md), so every post is committed before it is made. A post that 046e874a had under way when it stopped is in no log. It is made again at the start, unless the event is cancelled first.
- **Test:** `TestAnOldLevelIsRaisedWhateverCrashes` in internal/server, and `TestResidentsEndUpKnowingHowAnEventStands` in internal/state/control
