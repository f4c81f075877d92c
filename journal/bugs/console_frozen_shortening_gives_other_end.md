# In a freeze, a shortening's dialog can give another last plan end than follows
- **Status:** open (reproduced; no fix was tried)
- **Found by:** the review of 83ba994
- **How it showed:** In the test town, freeze four minutes into the cut and shorten by an hour. In 4 of 7 runs the dialog and the event's screen were over 15 minutes apart, once 02:29 against 00:15.
- **Cause:** Probably that the trial in owner/revision.go asks the planner, which makes no plans in a freeze.
- **Fix:** None yet.
- **Test:** none. It shows in only some runs in a browser, so it needs one with a virtual clock in internal/decide/owner.
