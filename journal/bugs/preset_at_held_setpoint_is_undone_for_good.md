# A preset at the held setpoint is overruled for good

- **Status:** fixed
- **Found by:** the independent test of the hub after a5741bfa
- **How it showed:** Sleep, at 19 °C, was chosen three times after a cut. The hub set 21 °C each time.
- **Cause:** As in [a resident's choice of the held setpoint](held_setpoint_is_undone_for_good.md).
- **Fix:** The same.
- **Test:** `TestAPresetThatFollowsTheSetpointKeepsNoHold` in internal/hub/steward
