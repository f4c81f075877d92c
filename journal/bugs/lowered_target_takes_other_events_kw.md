# A lower target moved kW to a feeder that had none

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** A feeder with 71 kW was to give 133. After a weak extension, a target of 200 kW under a promise of 248 got 66, and a step of nothing had every target refused.
- **Cause:** Each feeder, and the event, was known by its worst minute, and those figures were scaled to the target.
- **Fix:** A target is divided minute by minute. A lower one only lowers each part, first where the homes have left. A partition aims at each step of its part.
- **Cost:** Parts that differ by minute need level 8. Until an upgrade is finished, [each feeder has one figure](lower_target_refused_in_mid_upgrade.md).
- **Test:** `TestATargetIsDivided` and `TestATargetsPartsAddUpAndStayWithinReach` in internal/decide/coordinator, and `TestASectionAimsAtEachStepOfItsPart` in internal/decide/owner
