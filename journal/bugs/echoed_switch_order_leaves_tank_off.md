# One lost order leaves a water heater off

- **Status:** fixed
- **Found by:** the independent test of the hub after a5741bfa
- **How it showed:** Home Assistant echoed a `turn_on` that was lost. The tank stayed off, and that became its resident's setting.
- **Cause:** Only setpoints were sent twice when echoed.
- **Fix:** A switch's orders are too, also as the hub stops. [Two losses](long_echo_is_an_override.md) still pass for the resident's doing.
- **Test:** `TestAnEchoLeavesNoTankOff` in internal/hub/steward
