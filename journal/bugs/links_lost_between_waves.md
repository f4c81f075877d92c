# Links that are lost after a call make a new peak

- **Status:** open
- **Found by:** the review of 046e874a
- **How it showed:** With every link lost a minute after a call, a feeder reaches 115% of its no-event peak, and 6 or 7 transformers of 50 get added overload, where chance gives 3. Lost as the cut ends, it reaches 106%.
- **Cause:** Only first plans keep margins for being the last. A trimmed wave gives up old turns before it has new ones. The simulation also leaves out the stagger of restarts, and takes freed thermostats at their mean after one cycle.
- **Fix:** In part. A wave now gives up an old turn only for a new one, which takes the first case from 118% to 106%, with less added overload than chance gives.
- **Test:** `TestLinksThatAreLostAMinuteAfterACallStillLeaveAPeak` in internal/verify/sim/virtual, which is expected to fail
