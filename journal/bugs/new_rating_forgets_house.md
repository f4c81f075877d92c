# Any change of a device's rating forgot its house

- **Status:** fixed
- **Found by:** a lead from the review of 83ba994
- **How it showed:** After 4.0 kW was corrected to 4.1, normal draws were out by 17% and capacities by 45%. A new owner dropped the saved model too.
- **Cause:** A nameplate that differed at all was taken for another device.
- **Fix:** Only another kind of device is. What the heater has shown of itself is forgotten only if the new rating agrees with it less than the old.
- **Test:** `TestANewRatingKeepsWhatIsKnownOfTheHouse` in internal/decide/forecast/nameplate_test.go
