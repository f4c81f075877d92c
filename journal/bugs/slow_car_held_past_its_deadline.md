# A slow car is held past its deadline

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A car that took 3.6 kW from an 11.5 kW charger was paused though it had no time to spare.
- **Cause:** The deadline went by the charger's rating.
- **Fix:** It goes by what the car takes when it could have more.
- **Test:** `TestACarIsChargedInTime` in internal/hub/steward
