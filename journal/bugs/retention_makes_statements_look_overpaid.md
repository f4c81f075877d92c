# After retention, statements looked wholly overpaid

- **Status:** changed, but not yet tested
- **Found by:** the review of 046e874a
- **How it showed:** Every account was told that its payment would now be 0.00.
- **Cause:** Books that had been erased counted as empty.
- **Fix:** A correction is shown only while all of the statement's events are kept.
- **Test:** None yet.
