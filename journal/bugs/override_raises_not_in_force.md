# A resident's override raised `not_in_force` for a neighbour

- **Status:** fixed
- **Found by:** a test of 86afcc39, with real processes
- **How it showed:** Three residents on a tight street each dismissed one of two holds. For 40 minutes a neighbour was outstanding, and a critical alarm said that a confirmed change had not taken effect. No change had been made.
- **Cause:** [Freeing a home's other thermostat](overrides_leave_second_thermostats_held.md) marked its transformer as short of room through an operator's change.
- **Fix:** It is marked as for a device that has left its plans. Restarts that lose their room are put off as before.
- **Cost:** None.
- **Test:** `TestAnOverrideFreesTheHomesOtherTimedThermostatWhateverRoomThereIs` in internal/decide/owner
