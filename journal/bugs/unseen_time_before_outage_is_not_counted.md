# Time out of reach before an outage is not counted

- **Status:** fixed
- **Found by:** `TestARoughDay` on seeds 60000 to 61999
- **How it showed:** Seed 60034: a heater drew 51,380 Wh, and was said to have drawn 50,587.
- **Cause:** Its bridge had been down for 13 minutes when the power failed. A gap was counted when it ended, and the reboot forgot it.
- **Fix:** The next start counts it, up to the save that was next due.
- **Test:** That seed of `TestARoughDay` in internal/hub/steward
