# A leader whose memory was damaged could give its state to other servers

- **Status:** fixed
- **Found by:** the review of 046e874a, among [the checks that had been loosened](../checks-put-back.md)
- **How it showed:** The simulation erased the damage whenever a state was sent to another server. Without that, 12 of 60 seeds failed: a sound server differed, or the damage was never mended.
- **Cause:** A leader sent its live state, with no audit since the last, which may be 150 s old. Once a majority shared the damage, nothing outvoted it.
- **Fix:** [A checkpoint counts only once a later audit confirms it](../confirmed-checkpoints.md), and only checkpoints are sent.
- **Test:** `TestSpoiled` in internal/verify/sim/cluster, which no longer erases the damage, and `TestARestartEndsDamageThatNoMajorityCouldJudge` beside it
