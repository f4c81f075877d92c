# The ceiling of a day's second cut fell while its homes recovered

- **Status:** fixed
- **Found by:** tracing drawn night 70
- **How it showed:** After cuts at 06:00 and 16:00, homes took 459 minutes to recover, and ended 0.36 °C short.
- **Cause:** The second cut was sized under the morning's peak. The outlook carried only 12 hours of the load that had passed, so the ceiling fell by 9% as that cut ended.
- **Fix:** It carries a day, which the models had kept all along. The same night recovers in 320 minutes, and ends 0.15 °C short.
- **Test:** `TestAPeakIsRememberedUntilASecondCutHasRecovered` in internal/decide/forecast
