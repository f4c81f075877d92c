# A leader whose memory is damaged can give its state to other servers

- **Status:** open
- **Found by:** the review of 046e874a, among [the checks that had been loosened](../checks-put-back.md)
- **How it showed:** The simulation erased the damage whenever a state was sent to another server. Without that, 12 of 60 seeds fail: a sound server differs, or the damage is never mended.
- **Cause:** A leader sends its state with no audit since the last, which may be 150 s old. Once a majority shares the damage, nothing outvotes it.
- **Test:** `TestASpoiledLeaderStillSpreadsItsState` in internal/verify/sim/cluster expects it
