# The live feed dropped a recovering event

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** After an extension and a refused raise, the feed had no event for hours of an 18 kW rebound.
- **Cause:** A revision with no figures of its own fell back to the call's recovery, and the feed never asked the shards' plans.
- **Fix:** The phase goes by the last revision that has figures. The feed keeps an event for as long as its plans hold a home.
- **Cost:** None.
- **Test:** `TestARefusedRaiseLeavesTheRecoveryThatAnExtensionForesaw` in internal/verify/sim/virtual
