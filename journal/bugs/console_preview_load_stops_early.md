# A preview's load stopped before its last plan ended

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** For a cut that ends at 01:00, the chart stopped at 09:00 and the last plan ended at 15:00.
- **Cause:** Owners gave a fixed eight hours of recovery.
- **Fix:** They give a whole day, and the server that adds them up cuts that at the last plan's end, or after eight hours if that is later.
- **Test:** `TestAPreviewShowsWhatCanBeHad` in internal/operate/console/figures_test.go
