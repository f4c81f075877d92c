# After a cancel in a freeze, cold homes wait while warm neighbours hold turns
- **Status:** open (no fix was tried)
- **Found by:** varying `TestAHomeThatWasSilentAtACancelKeepsNoneOfTheCutWhereThereIsRoom`, which has eight homes and room to spare
- **How it showed:** Three of 20 homes are silent at the cancel, and return 20 minutes later. The others have been given long turns, and the sun has warmed them. One of the three calls for heat and is held off for 112 minutes on end, while warm neighbours hold turns.
- **Cause:** The reconciler takes a neighbour's turns only to move a restart slot, to free an excluded home, to widen a turn or where room is lacking. It never moves a turn from a warm home to a cold one.
- **Fix:** None yet.
- **Test:** `TestColdHomesStillWaitBehindWarmOnesAfterACancelInAFreeze` in internal/decide/owner, which is expected to fail
