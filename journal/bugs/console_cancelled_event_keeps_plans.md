# An event cancelled before its start still has plans
- **Status:** open (the screen now shows no homes armed, and says "ends" of a time ahead)
- **Found by:** the review of 83ba994
- **How it showed:** Cancelled an hour before its cut, it was still "recovering" ten minutes later, with its last plan ending over two hours after the cancel.
- **Cause:** Not found. The figure is `lastHold`, from the plans that devices hold.
- **Fix:** None yet.
- **Test:** `TestScreensShowTrueFigures` in internal/operate/console/figures_test.go asserts that it still shows
