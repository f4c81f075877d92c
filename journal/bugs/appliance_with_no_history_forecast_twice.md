# A tank or car with no history of its own is forecast twice

- **Status:** fixed
- **Found by:** the author of water heaters and cars
- **How it showed:** A week's meter history came with the histories of only half of 40 homes' tanks and cars. The next day's forecast was 122% of the meter's mean.
- **Cause:** `teachOther` leaves a device that an hour lacks in the transformer's other load. `fitAppliances` also gives it the usual day of its kind. The error fades as live days replace the imported ones.
- **Fix:** Its kind's usual draw is taken out of those hours, as a heater's is. The forecast is then 99% of the meter's mean. An appliance may be newer than the history, so a third of what is taken out is added to the error, and three standard deviations cover all of it.
- **Test:** `TestAnApplianceWithNoHistoryOfItsOwnIsForecastOnce` and `TestTheMarginCoversAppliancesThatAreNewerThanTheHistory` in internal/decide/forecast
