# Holds across a clock change were an hour out

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** In a cluster on UTC, New York's ecobees were held an hour early, and then recorded as overriding.
- **Cause:** Their clocks were taken to change with the cluster's zone.
- **Fix:** Each thermostat's own zone is read from its `location`, by the program's own rules.
- **Cost:** None.
- **Test:** `TestAThermostatsOwnZoneSaysWhenItsClockChanges` in internal/bridge/ecobee
