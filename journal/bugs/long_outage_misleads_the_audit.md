# After a long outage in a recovery, the audit finds a change of weather that is not there

- **Status:** open
- **Found by:** [rough nights with an outage](../what-a-recovery-looks-ahead-to.md#results)
- **How it shows:** Of 12 such nights of 320 homes, 7 failed `recovery`, after outages of 20 to 65 minutes. On two that were traced, 6005 and 6017, the audit took the weather to be 3 to 4 °C warmer than it was, and went stale with that. They recovered in 561 and 439 minutes. [The heat that an outage withholds](outage_in_recovery_keeps_homes_cold.md) explains much of that delay too.
  It can also err the other way. In the forecast's test street, 200 light houses that read in half degrees are all freed together, and lose power half an hour later. Half an hour after an outage of 45 minutes, the weather is taken to be 12 °C colder, and the no-event peak is forecast at 870 kW. After an outage of 20 minutes that is 569 kW. An hour after the longer one, the errors are 2.6 °C and 16%. With fine sensors the weather stays within 0.5 °C. No run has been searched for a peak from this.
- **Cause:** Diaries begin afresh after an outage of over 30 minutes. The audit then takes houses that warm in step for a change of weather.
- **Fix:** None. [Two cures were tried](../what-a-recovery-looks-ahead-to.md#tried-and-dropped). Heavier houses in the test street are 4.7 °C out even after 20 minutes, so longer diaries would not be enough.
- **Test:** `TestALongOutageInARecoveryIsStillTakenForAChangeOfWeather` in internal/decide/forecast is expected to fail
