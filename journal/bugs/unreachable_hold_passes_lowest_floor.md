# A timed hold that cannot be reached can take a room under 12 °C

- **Status:** closed as a limit of the thermostats, which the manual states
- **Found by:** the design of [the bridge](../the-bridge.md#the-lowest-floor)
- **How it showed:** A resident turned down to 13 °C in a hold of 1.5 °C, while the cloud was down. An hour later the setpoint was still 11.5 °C.
- **Cause:** A hold is an offset, and the thermostat knows no floor. Only the bridge removes it, which needs the bridge, the cloud and the link. The deepest hold is too deep from 15.4 °C down.
- **Fix:** None exists in what the makers document. The comfort floor goes with the setpoint and is always kept, so this is about 12 °C alone.

  | Looked at | Why it is no bound |
  |---|---|
  | ecobee's `DemandResponse` object, and its event's fields as clients copy them | An event is relative or absolute, and has no field for a least temperature |
  | An absolute setpoint | It keeps 12 °C, and passes the comfort floor of every resident whose schedule turns up in the hold. It also heats more than one wants who turns down |
  | ecobee's setting `heatRangeLow` | It is the resident's own preference, outlasts the hold, and would forbid a lower setting while away. Nothing says that it binds an event |
  | OpenADR 2.0b | The signal is an offset. A second signal as a bound would be a private agreement that no maker is known to offer |

  Two things narrow it. ecobee's page "How to Opt Out of an Energy Savings Event" says that changing the setpoint at the thermostat ends the event, and the bench test now requires that with no link. That leaves a schedule which the bridge does not know.
  With OpenADR that was every schedule, so a night's setback to 13 °C met a hold that lasted until then. The lowest setpoint of the last week now stands for it.
- **Test:** `TestAHoldStillGoesUnderTheLowestFloorWhileItsCloudIsDown` in internal/bridge/account shows the limit. `TestAWeeksLowestSetpointStandsForTheSchedule` is in internal/bridge/vtn
