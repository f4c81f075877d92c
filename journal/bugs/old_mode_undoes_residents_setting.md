# An old mode undoes a resident's setting

- **Status:** fixed
- **Found by:** the independent test of the hub's fixes
- **How it showed:** A thermostat with one setpoint went from heat to auto in a cut. Later its resident chose heat, and 19 °C ten seconds after. The hub set 21 °C.
- **Cause:** The hold was shelved for the old mode though it had come along into the new one.
- **Fix:** Such a hold is recognised only if it returns within five seconds of its mode. It is not forgotten, since two modes with their own setpoints can happen to agree.
- **Test:** `TestAHoldThatCameAlongIntoAnotherModeReturnsOnlyWithItsOwn` in internal/hub/steward
