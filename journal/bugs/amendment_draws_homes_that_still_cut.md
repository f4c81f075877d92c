# An amendment's holdout had homes that cut by their old plans

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** The holdout alone said 140 kWh for a true 210.
- **Cause:** Silent homes were drawn, and never heard that their plans were withdrawn.
- **Fix:** The holdout does not speak for any home that inherits the cut, drawn or not. Barring them from the draw would not do, since nobody yet knows that they are silent.
- **Cost:** The model measures those homes.
- **Test:** `TestAHoldoutDoesNotSpeakForHomesThatNeverHeardOfAnAmendment` in internal/verify/sim/virtual
