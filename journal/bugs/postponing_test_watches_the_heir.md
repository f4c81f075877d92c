# A test of postponing watched the follower that need not postpone

- **Status:** fixed
- **Found by:** CI on a busy machine, at dcade68a
- **How it showed:** `TestAFollowerThatPostponesStillReadsAndLeadsWithEveryWrite` waited in vain for a follower to fall behind, at a load of over 200. The other follower had.
- **Cause:** The test was wrong. The first in line catches up, by design, when two heartbeats are late.
- **Fix:** It watches the other follower, with the same checks and limits. `TestASkimSeesPressingWritesAndLeavesLaterOnesPostponed` had the same mistake.
- **Test:** Those two, in internal/cluster/replica
