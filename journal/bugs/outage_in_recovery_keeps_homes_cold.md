# After a short outage in a recovery, homes warm late

- **Status:** open
- **Found by:** the final check of 46424c50
- **How it showed:** In virtual runs with an outage of ten minutes, electric homes took 424 to 464 minutes to recover, against 340 to 351 at 1dd69348 and 360 promised. Seven of nine runs with outages of 1 to 10 minutes failed that guard, and none had before. No run on real servers was completed.
- **Cause:** Probably [the lower ceiling after a flicker](flicker_in_recovery_makes_new_peak.md). That fix stays, since its own bug, a peak of 128%, was worse.
- **Fix:** None was tried.
- **Test:** None yet
