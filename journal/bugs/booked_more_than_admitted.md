# An event showed more kW booked than were admitted
- **Status:** fixed
- **Found by:** a test of work that was not released
- **How it showed:** 4.545 kW were booked of 4.501.
- **Cause:** The figure was the sum of what feeders promise, which is a little more, and stays so in a shortfall.
- **Fix:** Booked and moving kW together are at most what is admitted, or expected in a shortfall that lies ahead.
- **Test:** `TestNoMoreIsBookedThanIsAdmitted` in internal/operate/console
