# NOAA's tenths of a degree were read as degrees

- **Status:** fixed
- **Found by:** a test of connectors at b74b1ce9
- **How it showed:** `-0070,1`, which is -7 °C with a quality flag, was read as -70.1. A milder file passed.
- **Cause:** The comma passed for a decimal mark.
- **Fix:** That form is refused by name. It is not converted, since such a file's times are in UTC and do not say so.
- **Cost:** None.
- **Test:** `TestWeatherAsItIsSavedIsReadRightlyOrItsCauseIsNamed` in internal/operate/fleetcsv
