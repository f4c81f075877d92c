# A majority with one slow disk elected nobody

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With one server dead and another syncing in 3 s, no change was confirmed for 90 s and more.
- **Cause:** Pre-votes waited for the slow disk and left it together, so both servers stood at once. Timers also ran on while votes were being stored, so a new term threw them away.
- **Fix:** A pre-vote is granted without waiting for the disk. The timer stands still, for up to 20 s a round, while a needed vote waits for one.
- **Test:** `TestAMajorityThatNeedsASlowDiskElectsALeader` in internal/verify/sim/cluster
