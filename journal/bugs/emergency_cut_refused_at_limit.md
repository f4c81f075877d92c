# An emergency cut is refused for homes at their programme's limit

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Beside an event that spared its homes, a transformer carried 103 kW on a limit of 73.5.
- **Cause:** A home was kept out of all of a joined cut unless it could serve every minute of it.
- **Fix:** A device has a set of events that it may serve, in place of a list of minutes.
- **Test:** `TestAShedTakesHomesThatAreAtTheirLimitForTheEventAroundIt` in internal/decide/owner
