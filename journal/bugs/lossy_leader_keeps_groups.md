# A leader that lost packets kept its groups

- **Status:** fixed
- **Found by:** holding up three in ten of the pieces that one of three servers sent, as TCP does after a loss
- **How it showed:** On the sound servers an opt-out took 1.3 to 2.7 s in place of 0.02, and some got 503. The cluster mostly said `healthy`.
- **Cause:** Congestion needed six slow probes in a row, which random loss seldom gives.
- **Fix:** Four separate spells of slow probes among the last 64 count too. See [steady under overload](../steady-under-overload.md).
- **Test:** `TestALinkThatLosesPacketsIsCongestedNearlyAllTheTime` in internal/cluster/replica/peer
