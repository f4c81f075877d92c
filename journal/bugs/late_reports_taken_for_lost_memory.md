# Two late reports are taken for a lost memory

- **Status:** fixed
- **Found by:** `go run ./acceptance -winter`, in every run
- **How it showed:** 15 to 19 of about 3,960 sound devices raised `device_forgot`, which tells the operator to record a factory reset. The protocol says that a late or repeated report does no harm.
- **Cause:** A device counts as forgetful once its reports have named less than it acknowledged for five minutes. That goes by when they arrive, so two old ones with only silence between them are enough. The test shows that path; whether every case in the runs took it was not traced.
- **Fix:** Those minutes pass only by reports that follow one another as a live device's do: with a rising sequence, no silence between them, and no date over five minutes old.
  The sequence alone would not do, since a lost memory starts it again. Nor would the date, which a device may lack.
- **Test:** `TestLateReportsAreNotTakenForALostMemory` in internal/decide/owner
