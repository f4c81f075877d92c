# A resident who chooses the held setpoint is overruled for good

- **Status:** fixed
- **Found by:** the independent test of the hub after a5741bfa
- **How it showed:** With no plan, a resident set 19 °C three times, and the hub set 21 °C each time.
- **Cause:** Home Assistant's generic thermostat shows whichever preset has its setpoint. So the hub's own give-back changed the preset, and the hub thought that the old one had saved its hold. Each correction did so again.
- **Fix:** A hold that the hub ends is not put aside. A hold also records the preset from which its order moved the thermostat, and is forgotten 15 minutes after that returns. If a resident leaves the hold for another preset, their first return to it at the held setpoint still passes for the saved hold.
- **Test:** `TestAPresetThatFollowsTheSetpointKeepsNoHold` in internal/hub/steward
