# A thermostat's other mode keeps the hub's setback

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa
- **How it showed:** A resident changed from heat to auto in a cut, and back after it. The held 19 °C returned, and stayed as their own setting.
- **Cause:** The hub knew that a preset saves a setpoint, but not that a mode does. It also remembered only one such hold.
- **Fix:** The Home Assistant and Zigbee drivers count the mode as part of the preset, and each preset has its own shelved hold.
- **Test:** `TestEachModeIsAPreset` in internal/hub/homeassistant, and `TestEachPresetMayKeepAHold` in internal/hub/steward
