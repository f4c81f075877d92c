# A broken link made drains and moves fail

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** They got 503 through the server that had no link to the leader.
- **Cause:** Only the host's calls took the detour.
- **Fix:** The replica's own calls, and snapshots, now take it too.
- **Test:** `TestABrokenLinkHoldsUpNoDrainOrSnapshot` in internal/cluster/replica
