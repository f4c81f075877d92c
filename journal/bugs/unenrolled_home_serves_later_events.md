# An unenrolled home is said to have served later events

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Its page said that it had served 7 events, for 5.
- **Cause:** Every event for which it had ever had a plan was counted, once that had started.
- **Fix:** One that starts after the home was unenrolled is not. It counts again if the home is enrolled again, which errs towards the resident.
- **Test:** `TestAnUnenrolledHomeHasServedOnlyWhatItWasIn` in internal/operate/console
