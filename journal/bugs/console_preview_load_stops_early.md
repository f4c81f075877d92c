# A preview's load stops before its last plan ends
- **Status:** open (nine hours were tried in place of eight, and are too few as well)
- **Found by:** the review of 83ba994
- **How it showed:** For a cut that ends at 01:00, the chart stops at 09:00 and the last plan ends at 15:02.
- **Cause:** `Reply.addLoad` gives a fixed eight hours of recovery.
- **Fix:** None yet. The planner's forecast must reach as far, since `addLoad` only repeats its last value.
- **Test:** `TestAPreviewShowsWhatCanBeHad` in internal/operate/console/figures_test.go asserts that it still shows
