# Several screens of the console showed something false
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A shortening of 19 minutes read "2 h". Headroom equalled what was granted beside kW at risk. Tomorrow’s event was "still moving", and a cancelled one had homes armed. A preview had no age. A ceiling went unnamed, a second shed had no warning, and some panels mixed units, showed raw errors or were clipped.
- **Cause:** Screens printed what was asked for or committed, and not what came of it.
- **Fix:** Each shows the outcome. The API’s `by_min` and `headroom_kw` keep their meaning. The planner’s figures for asks and sheds were mended apart, and are checked here in a browser.
- **Test:** `TestAPreviewShowsWhatCanBeHad` and `TestScreensShowTrueFigures` in internal/operate/console/figures_test.go; `TestAnAskGetsWhatAPreviewShowsAsAvailable` there too
