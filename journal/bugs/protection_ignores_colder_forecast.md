# Protection ignored a forecast that had turned colder

- **Status:** fixed
- **Found by:** a trial on real servers
- **How it showed:** A front was forecast, no turns were planned for it, and with links down the transformers were overloaded.
- **Cause:** The earlier forecast is believed until houses confirm the new one. The colder one only took room from turns, and did not show that any were needed.
- **Fix:** Protection, its schedules, tonight's list and budgets go by the colder forecast.
- **Test:** `TestTurnsArePlannedForAColderForecastThatHousesHaveYetToConfirm` in internal/decide/owner
