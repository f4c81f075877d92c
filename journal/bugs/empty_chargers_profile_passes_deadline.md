# An empty charger's profile outlasts the next car's deadline

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A car that came after the hub died was offered 19 kWh of 40 by its `ready-by`.
- **Cause:** Nothing bounded the profile while there was no car.
- **Fix:** It ends in time for a car that comes now.
- **Test:** `TestACarIsChargedInTime` in internal/hub/steward
