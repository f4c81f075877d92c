# A home that was unenrolled in a cut lost its pay to what it drew afterwards

- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** Eight homes' credit fell from 4.8 to 1.4 kWh after they had left.
- **Cause:** Only a device that left an enrolled home ended its stay at once. An unenrolled home's went on until it was dropped, hours later.
- **Fix:** Every stay ends when its device is retired.
- **Test:** `TestAnUnenrolledHomeCountsUntilThen` in internal/decide/owner
