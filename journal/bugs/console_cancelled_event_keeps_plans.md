# An event cancelled before its start still had plans
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Cancelled an hour before its cut, it was still "recovering" ten minutes later, with its last plan ending over two hours after the cancel.
- **Cause:** Two homes had plans that were one long turn. Those withhold nothing, so nothing withdrew them, and they kept their room and their fallback. In a freeze there was a second cause: a plan that went on serving another cut still named the cancelled event, and all its holds were counted for both.
- **Fix:** A turn in a plan that has not begun is withdrawn too. An event that made no cut is charged only with the holds that are still to be withdrawn for it.
- **Test:** `TestCancelWithdrawsAPlanThatIsOneLongTurn` and `TestEventCancelledBeforeItsStartHasNoPartInTheHoldsOfAnother` in internal/decide/owner/recall_test.go; `TestScreensShowTrueFigures` in internal/operate/console/figures_test.go
