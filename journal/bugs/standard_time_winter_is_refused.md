# A winter in standard time was refused, with no cause

- **Status:** fixed
- **Found by:** a test of connectors at b74b1ce9
- **How it showed:** A file from Environment Canada was refused in March for "another value for the same time".
- **Cause:** Its header's LST was ignored, so 02:00 and 03:00 were one moment on the night when the clocks go forward.
- **Fix:** LST is read as the standard time of the zone that was given. Any other reading in the skipped hour is refused with that cause, and the option that settles it.
- **Cost:** None.
- **Test:** `TestWeatherAsItIsSavedIsReadRightlyOrItsCauseIsNamed` in internal/operate/fleetcsv
