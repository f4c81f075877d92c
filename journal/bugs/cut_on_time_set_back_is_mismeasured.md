# A cut that ran while the time was set wrongly was measured wrongly

- **Status:** fixed, from format 7
- **Found by:** a sweep of wrong times, made to check [the weighing of saves](../pay-across-leaps.md)
- **How it showed:** The time was set 30 to 180 minutes back, or 90 ahead, before or during a cut. Homes that kept the right time gave about 8 kWh, and were paid from 0.4 to 14.5. Homes that took the wrong one never made the cut, and were paid up to 16.5.
- **Cause:** An administrator's word overrules the devices, so their energy is booked to the wrong minutes, and no save has the right ones.
- **Fix:** A cut that has lain between the servers' time and the devices', and that no save watched, is [held for a ruling](../pay-across-leaps.md#a-cut-that-no-save-has).
- **Tests:** `TestACutOnAWrongTimeIsMeasuredRightlyOrHeld` and `TestACutThatAWrongTimeSkippedIsStillHeldInTheRecord` in internal/decide/owner
