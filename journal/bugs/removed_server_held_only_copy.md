# A gate opened without a removed server that had the only copy of a change

- **Status:** fixed
- **Found by:** reading the gate, at 7799c8f; then the seeded simulation
- **How it showed:** Of three servers, one lagged, one was removed while down, and the third restarted on an old disk. The gate opened with nothing forced, and a committed entry was gone. The same happened if the removed server came back for a moment and helped to commit.
- **Cause:** A server that was silent when its removal was accepted was never waited for, whatever rested on its disk.
- **Fix:** Leaders say in their beacons which groups a majority holds without the silent servers. A server is given up only if that covers every group, and one of three that returns then has no say. The cost: a removal that is accepted while a server lags, or during an election, is waited for like any other if a second server restarts before it ends.
- **Test:** `TestAServerThatIsRemovedWhileDownIsWaitedForIfAChangeRestsOnIt` and `TestNoChangeComesToRestOnAServerThatWasGivenUp` in internal/verify/sim/cluster
