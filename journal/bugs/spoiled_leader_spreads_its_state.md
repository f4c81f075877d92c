# A leader whose memory is damaged can give its state to other servers

- **Status:** open
- **Found by:** the review of 046e874a, among [the checks that had been loosened](../checks-put-back.md)
- **How it showed:** The simulation erased the damage whenever a state was sent to another server. Without that, 12 of 60 seeds fail: a sound server differs, or the damage is never mended.
- **Cause:** A leader sends its state with no audit since the last, which may be 150 s old. Once a majority shares the damage, nothing outvotes it.
- **Test:** `TestASpoiledLeaderStillSpreadsItsState` in internal/verify/sim/cluster expects it
- **Tried:** A leader audits before it sends a state, and waits up to three seconds for a majority to agree: 8 of the same 60 seeds fail. If it also sends nothing while replicas dispute, 13 fail, 11 of them by never recovering. Neither was kept.
  With three servers, one of which needs the state, there are two witnesses, so no rule on digests can say which is right. Not tried: each rebuilds its state from a checkpoint that an audit has confirmed, and the log since. That needs the log kept from such a checkpoint.
