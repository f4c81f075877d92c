# The gate opened without a server that was being removed, and a confirmed change was lost

- **Status:** fixed
- **Found by:** an outside check of 772eb2a
- **How it showed:** The removal of c waited for a, which stood still, and b and c confirmed a medical exclusion. After a power cut b came back on an old disk. a and b opened their gates without c, and the exclusion was gone, with no alarm.
- **Cause:** The gate went without any one server whose removal had been accepted. But such a server's acknowledgements count until it is out of every group.
- **Fix:** The roster records whether a server was down when its removal was accepted, and the gate goes without only such a one. The cost: if a running server dies in the middle of its removal and another of three restarts, the gate waits for it or must be forced. One case still rests on the documented assumption that only a minority of the smaller size forgets: a server that was removed while down holds the only other copy of a change, from before or from a return in the middle of its removal.
- **Test:** `TestAServerThatWorksOnWhileItLeavesIsWaitedFor` in internal/verify/sim/cluster
