# A silent home that was unenrolled in a cut, and never reported again, was paid for all of it

- **Status:** fixed
- **Found by:** an outside check of 51dff3c
- **How it showed:** Eight homes that left 20 minutes into an hour had 3.7 kWh after the cut, and 9.9 in their final rows.
- **Cause:** The book asked the state when a device had retired, and the state stops saying so once the device is dropped.
- **Fix:** The stay keeps that moment, and is saved at once.
- **Test:** `TestASilentHomeCountsOnlyUntilItIsUnenrolled` in internal/decide/owner
