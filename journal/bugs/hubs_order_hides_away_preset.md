# The hub's own order hid a later preset

- **Status:** fixed
- **Found by:** the independent test of the fixes to the hub and protection
- **How it showed:** Leaving Away brought back the hub's 19 °C as the resident's.
- **Cause:** The order ended a preset, and that took the one place for a shelved hold.
- **Fix:** A hold is shelved only if the preset displaces it.
- **Test:** `TestAPresetThatTheHubEndedHidesNoLaterOne` in internal/hub/steward
