# A lost sensor hides a heater's draw

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** An unmetered 10 kW heater that was given back was reported as held at 0 W.
- **Cause:** With no temperature, its model never called for heat.
- **Fix:** It counts at full power, with a fault.
- **Test:** `TestAResidentKeepsTheirHeat` in internal/hub/steward
