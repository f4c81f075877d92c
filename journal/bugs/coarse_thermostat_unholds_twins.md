# A thermostat that reads in half degrees halved the final pay of twin heat pumps

- **Status:** fixed
- **Found by:** a test of clients and connectors at b74b1ce9
- **How it showed:** One unit's reports carried the reading 40 s after the other's. 16 homes gave 42.6 kWh, were credited 19.3, and 15 rows went final with nothing held.
- **Cause:** Readings that differed in one sweep proved two rooms, and so one meter. Any step of a coarse sensor could do that.
- **Fix:** One must be the warmer for ten minutes running. Where the sensor is coarse, a proof that was saved under the old rule is dropped.
- **Cost:** Units that do share a meter are held until their rooms have differed for that long.
- **Test:** `TestHeatPumpsThatMayHaveAMeterEachAreHeldForTheDifference` in internal/decide/owner
