# A follower with a hung disk made its leader's log grow without end

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The leader's heap grew in step with the changes.
- **Cause:** A snapshot to it never ended, and no log is cut while one is out.
- **Fix:** None is sent to a hung server, and one that stands still for 20 s is given up.
- **Test:** `TestAHungFollowerIsSentNoSnapshot` in internal/verify/sim/cluster
