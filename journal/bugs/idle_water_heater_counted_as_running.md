# An idle water heater counts as running

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** One set to 120 °F was reported at 4,500 W whenever it was under its setpoint.
- **Cause:** Its modelled call ended only at `--hot-c`.
- **Fix:** It ends at the tank's own setpoint.
- **Test:** `TestATankIsToldAsItIs` in internal/hub/steward
