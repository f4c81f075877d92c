# Links that are lost after a call make a new peak

- **Status:** open
- **Found by:** the review of 046e874a
- **How it showed:** With every link lost a minute after a call, a feeder reaches 115% of its no-event peak, and 6 or 7 transformers of 50 get added overload, where chance gives 3. Lost as the cut ends, it reaches 106%.
- **Cause:** Only first plans keep margins for being the last. A trimmed wave gives up old turns before it has new ones. The simulation also leaves out the stagger of restarts, and takes freed thermostats at their mean after one cycle.
- **Fix:** None in the product. experiments/unfinished/margins.patch takes both to under 101% on three fresh seeds, and has each rule's figures, but some tests fail with it.
- **Test:** `TestLinksThatAreLostAMinuteAfterACallStillLeaveAPeak` in internal/verify/sim/virtual, which is expected to fail
