# Thermostats that were added to an OpenADR account stayed silent

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** They were never read, with no alarm.
- **Cause:** A client offers its reports only as it registers.
- **Fix:** The bridge asks it to register again, once after a start, if some thermostat has not been offered.
- **Cost:** None.
- **Test:** `TestAThermostatsNewIDStopsNoOther` in internal/bridge/vtn
