# On a tight street, an override leaves the home's other timed thermostat held for hours

- **Status:** open
- **Found by:** a test of the fixes to the bridge
- **How it showed:** With no fault, three residents each dismissed one of their two holds. The other three were booked until 2 h 20 min to 3 h later, where a quarter of an hour is promised. On a large transformer they were free in 19 minutes.
- **Cause:** Read, and not confirmed. The other thermostat is [treated as opting out](override_leaves_second_thermostat_held.md), so it waits for room on its transformer, and the dismissed rooms use that room.
- **Fix:** None was tried. The resident can end the other hold too.
- **Test:** None in the repository. It showed with the real programs and a stand-in for the cloud.
