# A feeder that was silent at two calls was never armed for the second
- **Status:** fixed
- **Found by:** an outside check of 83ba994
- **How it showed:** It returned before both, and 0 of its 60 homes got a plan for the second.
- **Cause:** A section that offered nothing beside any other event was left out for good, whatever the reason.
- **Fix:** It is held to its promise only while it has promised something to another event.
- **Test:** `TestAFeederThatReturnsIsArmedForEveryEventThatItMissed` in internal/decide/owner/aim_test.go
