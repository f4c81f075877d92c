# Two late reports are taken for a lost memory

- **Status:** open
- **Found by:** `go run ./acceptance -winter`, in every run
- **How it showed:** 15 to 19 of about 3,960 sound devices raised `device_forgot`, which tells the operator to record a factory reset. The protocol says that a late or repeated report does no harm.
- **Cause:** A device counts as forgetful once its reports have named less than it acknowledged for five minutes. That goes by when they arrive, so two old ones with only silence between them are enough. The test shows that path; whether every case in the runs took it was not traced.
- **Test:** `TestTwoLateReportsAreNotTakenForALostMemory` in internal/decide/owner, which is expected to fail
