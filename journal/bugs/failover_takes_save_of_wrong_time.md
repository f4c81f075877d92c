# A failover took up the save of a wrong time

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** After a few minutes three hours ahead, an event ran on the right time. A restart as that hour came took its settlement from 25 kWh to 0.
- **Cause:** A shelved save won as soon as its date had come and was the later one.
- **Fix:** A save that the time follows on from always wins. After a leap, saves are taken in the order of the log, unless the leap is a return to the clock of one that has seen more.
- **Test:** `TestAnOwnerOnTheRightTimeInheritsAllThatWasLearnedOnIt` in internal/state/shard
