# A dialog showed one start and booked another
- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** "Call this event" with a blank start showed 18:11 to 18:41, and ten minutes later booked 18:21 to 18:51. "Move target" kept its first minute too.
- **Cause:** The times were drawn once, and the start was worked out again on confirming.
- **Fix:** Both dialogs keep their times current. A call books the start that is on the screen, and asks again if that is about to pass. A target still begins at the first minute that plans can reach.
- **Test:** `TestABlankStartMovesOnInItsDialog` in internal/operate/console/shown_test.go
