# A call's ceiling and its lack of a holdout were shown nowhere
- **Status:** open in part. The record still lacks them
- **Found by:** the review of b74b1ce9
- **How it showed:** A call with a feeder ceiling of 150% and no holdout looked like any other.
- **Cause:** Only the forms had those terms.
- **Fix:** Confirmations and the event give them.
- **Tried:** Adding them to the record's entry as it is read. That changed entries that earlier versions wrote, which `TestStoredBackupsAreRestored` caught, so it was undone. They must be written with the entry.
- **Test:** `TestScreensSayWhatAChangeDoes` in internal/operate/console/shown_test.go
