# After retention, statements looked wholly overpaid

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Every account was told that its payment would now be 0.00.
- **Cause:** Books that had been erased counted as empty.
- **Fix:** A correction is shown only while all of the statement's events are kept.
- **Test:** `TestAPaymentIsCorrectedOnlyWhileAllItsEventsAreKept` lets retention erase a statement's two events in turn. It fails with the old bug, with a correction while only one is kept, and with no correction at all.
