# A lost sensor reads as an empty tank

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A full, idle tank was credited 0.10 kWh, and a floor run was recorded.
- **Cause:** No temperature counted as zero.
- **Fix:** The hub reports the last known one, and gives the tank back.
- **Test:** `TestATankIsToldAsItIs` in internal/hub/steward
