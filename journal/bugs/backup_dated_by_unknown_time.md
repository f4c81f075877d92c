# A backup was dated by a time that was not known

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** While devices vetoed the time, a backup was dated five hours ahead. On its restore a cancelled event counted as begun, and cut 20 homes.
- **Cause:** The header, the name and the schedule went by the guess.
- **Fix:** All go by the time less any part that nothing speaks for.
- **Test:** `TestABackupIsNotDatedByATimeThatIsNotKnown` in internal/server
