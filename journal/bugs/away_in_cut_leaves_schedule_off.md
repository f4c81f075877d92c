# Away in a cut leaves a thermostat's schedule off

- **Status:** fixed
- **Found by:** the independent test of the hub after a5741bfa
- **How it showed:** After Away and back, the thermostat got 21 °C again but stayed in Manual.
- **Cause:** The schedule was forgotten at any change of preset, while the hold was kept.
- **Fix:** A hold carries the preset that its order ended.
- **Test:** `TestAHoldThatComesBackStillOwesTheSchedule` in internal/hub/steward
