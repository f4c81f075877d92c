# A winter in °F was read as °C

- **Status:** fixed
- **Found by:** a test of connectors at b74b1ce9
- **How it showed:** A January in °F, under a header with no unit, gave an estimate of 4 kW for 26, with no word.
- **Cause:** Only a value over 60 showed °F, and the estimate checked only its coldest cut.
- **Fix:** Temperatures with no unit are refused if one is over 20 from November to March, or over 40. A colder file cannot be told from °C, so it always gets a note. The estimate also warns of a warm winter under a header that says °C.
- **Cost:** A warm file in °C with no unit now needs `--unit weather.temp_c=C`.
- **Test:** `TestWeatherAsItIsSavedIsReadRightlyOrItsCauseIsNamed` in internal/operate/fleetcsv, and `TestFlawedWeatherGivesTheCleanFilesDayOrAWarning` in internal/verify/sim/estimate
