# A second outage starts no pickup behind a hub

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Power failed twice with no dispatcher between. A 10 kW heater then started at once.
- **Cause:** The first reboot erased the stored time, so the second had nothing to date an outage by.
- **Fix:** The hub stores the earliest that the time can be, and carries that across reboots.
- **Test:** `TestAResidentKeepsTheirHeat` in internal/hub/steward
