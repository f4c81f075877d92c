# A crash in a pickup changes its turns

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** After a renewed plan and a crash, a heater started in minute 2 of a wait of 20.
- **Cause:** The restarted pickup took the newest plan's turns.
- **Fix:** Package `device` stores the turns with the outage.
- **Test:** `TestAResidentKeepsTheirHeat` in internal/hub/steward
