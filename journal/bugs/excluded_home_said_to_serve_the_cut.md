# An excluded home was said to serve the cut
- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** A held home that was unenrolled, opted out or medically excluded read "It serves the cut of event 5".
- **Cause:** The reasons came from the spans of its permit alone, without regard to its enrolment.
- **Fix:** What is left of an excluded home's plans has the reason `withdrawal`, and its summary says that it is being let go.
- **Test:** `TestAnExcludedHomeIsBeingLetGo` in internal/operate/story/plans_test.go, and `TestScreensSayWhatAChangeDoes` in internal/operate/console/shown_test.go
