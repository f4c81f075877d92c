# A raise was promised for a minute before those that it had planned

- **Status:** fixed
- **Found by:** `TestRivals`
- **How it showed:** In one seed, a feeder whose homes had 12.3 kW was promised 15.3 for one minute.
- **Cause:** The clock moved on between the request and its planning. The figure was for the later minutes, and another event had the first.
- **Fix:** Each partition says which minute it has planned from, and the target begins with the latest.
- **Cost:** Such a raise begins a minute later.
- **Test:** `TestARaiseBeginsNoSoonerThanItWasPlannedFor` in internal/decide/coordinator
