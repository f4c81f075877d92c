# A tank or car with no history of its own is forecast twice

- **Status:** open
- **Found by:** the author of water heaters and cars
- **How it showed:** A week's meter history came with the histories of only half of 40 homes' tanks and cars. The next day's forecast was 122% of the meter's mean.
- **Cause:** `teachOther` leaves a device that an hour lacks in the transformer's other load. `fitAppliances` also gives it the usual day of its kind. The error fades as live days replace the imported ones.
- **Fix:** None yet. Its kind's usual hour could be taken out of those hours. That would understate the load where the appliance came after the history, which is the unsafe side.
- **Test:** `TestAnApplianceWithNoHistoryOfItsOwnIsForecastOnce` in internal/decide/forecast, which is expected to fail
