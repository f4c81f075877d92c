# Heaters whose breakers had been off for hours were credited

- **Status:** fixed
- **Found by:** an outside check of 982751f3
- **How it showed:** Fourteen were credited 20 kWh.
- **Cause:** One that had never been seen to start had to be 2 °C cold to be doubted.
- **Fix:** One that is overdue to start earns nothing until it runs, and after an hour is taken to have stopped.
- **Test:** `TestAHeaterThatIsOverdueIsNeitherPromisedNorPaidUntilItRuns` in internal/decide/forecast
