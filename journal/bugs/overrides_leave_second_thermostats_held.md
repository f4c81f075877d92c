# On a tight street, an override left the home's other timed thermostat held for hours

- **Status:** fixed
- **Found by:** a test of the fixes to the bridge
- **How it showed:** With no fault, three residents each dismissed one of their two holds. The other three were booked until 2 h 20 min to 3 h later, where a quarter of an hour is promised. On a large transformer they were free in 19 minutes.
- **Cause:** The other thermostat was [treated as opting out](override_leaves_second_thermostat_held.md). So it waited for room on its transformer, which the dismissed rooms had taken. Where there was room its end was moved, which takes twelve minutes, and a hold with under half an hour to run was never removed.
- **Fix:** An override wins for the whole home, so the other hold is removed whatever room there is, as a medical home's is. Its catching up is charged, and restarts that lose their room are put off. With the real programs all three were free ten minutes after the overrides.
- **Cost:** Such a home can overload its transformer, as it could if its resident dismissed both holds. Until an upgrade is finished, the other hold still waits for an earlier end.
- **Test:** `TestAnOverrideFreesTheHomesOtherTimedThermostatWhateverRoomThereIs` in internal/decide/owner
