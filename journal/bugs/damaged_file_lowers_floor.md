# A damaged file makes a hub hold under the floor

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With one byte damaged in a hold, the hub set 17 °C under a floor of 18.5.
- **Cause:** It took its own setpoint for the resident's, and saved over the only copy.
- **Fix:** The file has two copies with checksums. If both are lost, the hub changes nothing and reports a fault until the resident sets the thermostat.
- **Test:** `TestAReleasedFolderOpensInMidCutAndOutlastsDamage` in internal/hub, and `TestAResidentKeepsTheirHeat` in internal/hub/steward
