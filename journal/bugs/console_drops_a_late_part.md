# The console could say "Adding up the last day's results…" for good

- **Status:** fixed
- **Found by:** `TestAnOrdersLimitIsChangedAndItsNightIsLookedBackOn`, on a busy machine
- **How it showed:** The Protection screen kept its placeholder in place of the last orders' results, until it was opened again. The Season screen's count of each home's hours is drawn the same way.
- **Cause:** A screen waits 400 ms for a slow part, and fills it in when its answer comes. An answer that came after those 400 ms, but before the rest of the screen was drawn, found no place on the page and was dropped.
- **Fix:** Such an answer waits for its screen to be drawn, by the rule that parts which keep themselves current already had.
- **Cost:** None.
- **Test:** The step "a late result is shown though the rest of its screen is later still" of that test, in internal/operate/console
