# A repeated target or release got another answer

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** A target's answer had no homes, and its repeat 160. A release's repeat had another `protected_by`.
- **Cause:** Both were read afresh, the first before the shards had told of their plans.
- **Fix:** A target's answer never has those figures. A release's orders are remembered with its request.
- **Cost:** None.
- **Test:** `TestARepeatedTargetOrReleaseGetsItsFirstAnswer` in internal/verify/sim/virtual
