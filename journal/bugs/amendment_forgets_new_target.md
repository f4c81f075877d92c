# An amendment forgot a target that had just moved

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** A cut was lowered from 24 kW to 4 and put off in the same minute. It was 24 kW again.
- **Cause:** Both changes are allowed three minutes before the cut, and an amendment began from the call.
- **Fix:** A server gives an amendment with no ask that of the latest target.
- **Cost:** None.
- **Test:** `TestAnAmendmentKeepsATargetThatHasJustMoved` in internal/verify/sim/virtual
