# In a freeze, a derated transformer held a home for more of a cut than it had to

- **Status:** fixed
- **Found by:** `go run ./acceptance -seed 1`, once
- **How it showed:** Ten minutes after a derating from 49 to 44.1 kW, and one into a freeze, a plan held a heater from 18:17 to 18:40, which its last plan left free. The cut ended at 18:39. In some of those minutes, all the devices that were not held fitted under the new limit. In the owner's rig, 17 of 48 derated streets did the same.
- **Cause:** Where a transformer could no longer repay a cut, the planner decided that cut's caps afresh. That was meant to give heat back, but could as well take minutes that were free. Fitting a plan into the ledger took a few more.
- **Fix:** A plan for recovery alone caps no minute of a standing cut that the last plan left free, unless the home is protected. One that fits only by doing so is not sent.
- **Cost:** Those streets peak at 57 kW with no event. After the cut, 8 of 48 pass 60 kW, where 7 did. The worst fell from 67.9 to 64.8 kW, and one rose from 53.0 to 62.0.
- **Test:** `TestADeratingInAFreezeCapsNoFreeMinuteOfACutThatHasRoom` in internal/decide/owner
