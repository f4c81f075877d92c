# A stopping hub gives its last order only once

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** One order failed, and the hub exited with the thermostat at 19 °C.
- **Cause:** Orders were repeated after 15 s, and a stop lasts ten.
- **Fix:** A stopping hub repeats every two seconds.
- **Test:** `TestAResidentKeepsTheirHeat` in internal/hub/steward
