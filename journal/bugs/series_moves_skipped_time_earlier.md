# A series moved a time that the clocks skip an hour earlier

- **Status:** fixed
- **Found by:** trying a change of clocks on 5446114d
- **How it showed:** `event series --days` called a peak at 01:30 on the night that skips 02:30. A single call for that time is refused.
- **Cause:** `AddDate` guesses at a local time that is skipped or repeated.
- **Fix:** Later days are resolved as a typed time is, and refused with the reason. The console did so already.
  The hub had the same fault: a car that was due at 02:30 was due at 01:30 that night. It is now due when the clocks first reach or pass its time.
  Every other `AddDate` and `time.Date` was read. They work in UTC, on whole days or on weekdays, or set the start of a report, where an hour changes no answer.
- **Test:** `TestLaterDaysOfASeriesAreNotGuessed` in internal/operate/cli, and `TestACarIsDueAtItsOwnTimeAroundAChangeOfClocks` in internal/hub/steward
