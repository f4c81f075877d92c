# A dead hub was not named if its device had disobeyed

- **Status:** fixed
- **Found by:** a test of clients and connectors at b74b1ce9
- **How it showed:** A thermostat stayed at 19 °C behind a dead hub, and `hub_silent` never showed in 90 minutes.
- **Cause:** A hub gives the mode of a device that disobeys as normal, which the dispatcher took to mean that it had been given back.
- **Fix:** Such a report marks the device as perhaps set back, unless it says that it is given back. The mark is saved with the models, and needs no newer hub.
- **Cost:** A heater that lost its temperature has the same fault and is not held. It is named too, if its hub then dies.
- **Test:** `TestADeadHubIsNamedThoughItsDeviceDisobeyed` in internal/decide/owner
