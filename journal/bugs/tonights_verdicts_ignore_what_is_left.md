# Tonight's verdicts disagree with their figures

- **Status:** fixed
- **Found by:** using the console of 5446114d
- **How it showed:** "Saves it" stood beside 206 minutes over, and "Eases it" beside 772. In its last quarter hour, a timed limit had "0.0 kW, Saves it".
- **Cause:** The verdicts went by the share removed, and the figure counted every turn as used. A whole load's present quarter hour counted without protection, but not with it.
- **Fix:** See [what protection leaves](../what-protection-leaves.md). The present quarter hour counts in neither.
- **Test:** `TestTonightsListTellsWhichTransformersProtectionKeeps` in internal/verify/sim/virtual, and `TestALimitIsNotSavedInAQuarterHourThatNoPlanCanReach` in internal/operate/backend
