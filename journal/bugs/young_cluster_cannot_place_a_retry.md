# If a leader dies within seconds of the servers' start, a retry can get no clear answer

- **Status:** open
- **Found by:** `TestARetryKeepsItsPlaceUnderALeaderWithAnotherTime` in internal/server, once on a busy machine. It then passed 160 times
- **How it shows:** A retry that should be refused as a conflict gets "cannot tell which came first" from every server. Nothing is changed.
- **Cause:** Probably that the survivors had yet to compare their timers with the leader's: leaving out `timers.compare` gives the same failure.
- **Fix:** None yet. A server should compare timers with each peer as soon as it can reach it. Having the test wait for that would only hide the gap.
