# An offline hub counts the same hours at each restart

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** It reported 1,034 Wh for none.
- **Cause:** Each gap began at the last confirmed time.
- **Fix:** A gap begins at the last reading.
- **Test:** `TestAResidentKeepsTheirHeat` in internal/hub/steward
