# A restarted hub can undo a setback to the value that it had held

- **Status:** open
- **Found by:** the independent test of the fixes to the hub and protection
- **How it showed:** A hub that stops in a cut gives back 21 °C. The resident later chooses 19, which was the held value, and the restarted hub sets 21.
- **Cause:** A stopping hub cannot tell its bridge's echo from the thermostat's answer, so it takes that value for its own.
- **Fix:** None yet. A limit in time would instead leave a home cold for good where the last order was lost.
- **Test:** knownbugs/hubs/restart_undoes_residents_setback.py
