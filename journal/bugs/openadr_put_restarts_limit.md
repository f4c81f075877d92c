# An update restarted an OpenADR limit that had begun now

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Tightening the second value put the feeder back on the first, and moved the end.
- **Cause:** Each update read the stored "now" against the present time.
- **Fix:** The document keeps what "now" meant, and the view shows that time.
- **Test:** `TestAnUpdatedLimitKeepsItsStartAndItsTargets` in internal/operate/openadr
