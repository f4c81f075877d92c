# Cancelling a shed leaves a gap before the one that follows it

- **Status:** fixed
- **Found by:** a review of [the fix that has one shed follow another](second_shed_takes_half.md)
- **How it showed:** A transformer was shed for 30 minutes, and at once for 60. Five minutes on, the first shed was cancelled.
  Nothing was then promised until its old end, though the second had asked for those minutes too. The second stayed `scheduled`, with its late start and no shortfall.
  This is in the control log's test rig, and has not been run on real servers.
- **Cause:** `followSheds` rewrites the second's start and length once, when it is called. Nothing looks at it again when the first changes.
- **Fix:** After any change to a shed, the next one is called again from the first free minute, and replaces itself as an amendment does. The dry run names it, and a change to its old id goes to the new event.
  A third event for the gap alone was not built: it would go on cutting after the operator had cancelled both sheds.
  The replacement was at first promised nothing, which showed [a fault of amendments](amendment_of_named_transformers_gets_nothing.md).
- **Test:** sheds_test.go in internal/state/control
