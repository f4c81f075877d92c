# An import on a wrong time that nothing vetoes is lost

- **Status:** open
- **Found by:** the fix of import_on_unknown_time_is_lost
- **How it showed:** All servers restart hours ahead while the homes are out of touch. An import of house meters gets 200, and is gone once the time is corrected.
- **Cause:** It is saved with the models of the wrong time, which the correction leaves behind.
- **Fix:** None yet. Refusing imports on any unproven time would stop them for up to a week after a plain outage. The readings could be kept as rows while the time is unproven, and learned again after a step back.
- **Test:** knownbugs/replicas/import_on_accepted_wrong_time_is_lost.py
