# A polled battery keeps a dead hub's limit

- **Status:** open
- **Found by:** the review of 046e874a
- **How it showed:** After 100 s, a Fronius battery that another program read every 10 s still supplied 1,500 W.
- **Cause:** Fronius restarts its revert timer at any message.
- **Fix:** Its timer is four seconds, which the hub's own readings keep running. A program that polls more often than that still keeps the limit, and no order can prevent it.
- **Test:** `TestATimerThatAnyMessageRestartsEndsBetweenPolls` in internal/hub/sunspec. `TestALimitStillRestsOnATimerThatFasterPollingKeepsRunning` there expects what remains
