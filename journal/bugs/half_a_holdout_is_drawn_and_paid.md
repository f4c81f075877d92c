# A holdout that was too small to use was drawn and paid

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** One feeder had no room. The other left out 58 homes, which were paid and measured nothing.
- **Cause:** Each partition decides by its own room, and nothing looked at the sum.
- **Fix:** The control group's leader gives such a holdout back before the cut.
- **Cost:** The preview and the first plans still leave those homes out.
- **Test:** `TestAHoldoutThatIsTooSmallToMeasureByIsGivenBack` in internal/verify/sim/virtual
