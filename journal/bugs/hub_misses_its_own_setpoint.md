# A hub cannot see a change to the very setpoint that it has given

- **Status:** open
- **Found by:** trying the mend of [a wider bug](hub_leaves_setpoint_too_high.md) on seeds 1 to 8, with 40% of 240 homes turned down by 2 °C in a cut
- **How it showed:** Two of the eight runs had one home that was later set above its resident's new setting. In both, the new setting was exactly the held one.
- **Cause:** A thermostat held at 19 °C that is set to 19 °C shows no change. A person at the dial would see that, but a schedule or an app does not look. The hub then puts 21 °C back.
- **Fix:** None. Holding at a value that nobody would choose, such as 19.01 °C, would show the change, but Zigbee2MQTT rounds orders to half degrees.
- **Test:** `TestAChangeToTheHubsOwnSetpointIsMissed` in internal/hub/steward, which is expected to fail. `TestAHubKeepsASetpointThatIsLoweredExactlyToItsHold` in internal/verify/sim/virtual bounds how many homes meet it
