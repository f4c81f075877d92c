# A hub that restarts with no clock loses the turns after a pickup

- **Status:** open
- **Found by:** the final check of 42b72631
- **How it showed:** Its thermostat stayed at 19 °C. The floor still applies.
- **Cause:** By reading: those turns are not stored, and the hub forgets the outage once its pickup ends.
- **Fix:** None was tried.
- **Test:** knownbugs/hubs/crash_after_pickup_loses_turns.py, which is expected to fail
