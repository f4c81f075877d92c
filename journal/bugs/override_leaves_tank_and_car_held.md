# An override at the thermostat left the home's tank and car held

- **Status:** fixed
- **Found by:** a trial on real servers
- **How it showed:** They were held for the rest of the cut.
- **Cause:** An override freed only the device on which it was made.
- **Fix:** At format 6 it excludes the home's other devices until it ends, so their plans are withdrawn. They have three minutes to report an override of their own first.
- **Test:** `TestAnOverrideAtTheThermostatFreesTheHomesOtherDevices` in internal/decide/owner
