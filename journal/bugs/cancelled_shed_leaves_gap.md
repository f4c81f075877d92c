# Cancelling a shed leaves a gap before the one that follows it

- **Status:** open
- **Found by:** a review of [the fix that has one shed follow another](second_shed_takes_half.md)
- **How it showed:** A transformer was shed for 30 minutes, and at once for 60. Five minutes on, the first shed was cancelled.
  Nothing was then promised until its old end, though the second had asked for those minutes too. The second stayed `scheduled`, with its late start and no shortfall.
  This is in the control log's test rig, and has not been run on real servers.
- **Cause:** `followSheds` rewrites the second's start and length once, when it is called. Nothing looks at it again when the first changes.
- **Fix:** None yet. The second should take over the minutes that the first gives up, and the cancel's dry run should say so.
- **Test:** `TestCancellingAShedStillLeavesAGapBeforeTheNext` in internal/state/control, which is expected to fail
