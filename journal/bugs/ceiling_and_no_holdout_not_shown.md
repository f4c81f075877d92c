# A call's ceiling and its lack of a holdout were shown nowhere
- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** A call with a feeder ceiling of 150% and no holdout looked like any other.
- **Cause:** Only the forms had those terms.
- **Fix:** Confirmations, the event and the record give them. The record takes them from the event as it is read, so it has them while the event is kept.
- **Test:** `TestScreensSayWhatAChangeDoes` in internal/operate/console/shown_test.go
