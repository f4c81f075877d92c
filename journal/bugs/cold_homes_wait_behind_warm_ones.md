# After a cancel in a freeze, cold homes wait while warm neighbours hold turns
- **Status:** fixed
- **Found by:** varying `TestAHomeThatWasSilentAtACancelKeepsNoneOfTheCutWhereThereIsRoom`, which has eight homes and room to spare
- **How it showed:** Three of 20 homes are silent at the cancel, and return 20 minutes later. The others have been given long turns, and the sun has warmed them. One of the three calls for heat and is held off for 112 minutes on end, while warm neighbours hold turns.
- **Cause:** The reconciler takes a neighbour's turns only to move a restart slot, to free an excluded home, to widen a turn or where room is lacking. It never moves a turn from a warm home to a cold one.
- **Fix:** In a freeze, once a wave has nothing else to do, the warmest neighbours give up their turns in the quarter hours in which a home that calls for heat has missed one. They must stay within their swing, and lack less than it does, so no turn goes back and forth. The next wave shares the room out. Such a home's restart slot is also moved for a gain of 15 minutes, not 30. On 21 streets (74 to 98 kW, 1 to 5 silent) the longest wait fell from 112 minutes to 19, for at most 8 plans a device, where it was 7. A wait that the feeder's ceiling causes is left as it is. So is one on a transformer that has lost room: homes that were made equally warm came back in step there, and it was over its limit for twice as long.
- **Test:** `TestWarmHomesGiveUpTurnsToColdOnesAfterACancelInAFreeze` in internal/decide/owner
