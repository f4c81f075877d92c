# A preset that returns in two steps keeps the hub's setback

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa
- **How it showed:** The preset was shown 3 s before its setpoint, and 19 °C stayed in place of 21.
- **Cause:** The shelved hold was dropped at the first reading of its preset.
- **Fix:** A preset and a setpoint that change within a minute of each other count as one change, in either order, on leaving and on returning.
- **Test:** `TestAPresetAndItsSetpointMayComeApart` and `TestAResidentMayChooseWhatAPresetOnceHeld` in internal/hub/steward
