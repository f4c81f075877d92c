# A stale running state hides a heater's draw

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A 10 kW heater was reported at 0 W.
- **Cause:** The hub never asked for the state, and Zigbee2MQTT repeated an old one.
- **Fix:** It asks, where there is no meter.
- **Test:** `TestAThermostatWithNoMeterIsAskedWhetherItRuns` in internal/hub/zigbee
