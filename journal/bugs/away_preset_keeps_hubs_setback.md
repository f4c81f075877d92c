# A preset brings the hub's setpoint back for good

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A resident who left in a cut came home to 19 °C, which then counted as their own.
- **Cause:** The override erased both their setting and the hub's.
- **Fix:** The hub remembers a hold that a preset put aside, or that has just ended, and knows it if it returns.
- **Test:** `TestAResidentKeepsTheirHeat` in internal/hub/steward
