# New dates for a programme dropped an event's pay with no word

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** In the console, a last day before an unpaid event was saved with no warning. A limit of 0 hours meant no limit.
- **Cause:** The form did not look at the events, and read 0 as a blank.
- **Fix:** It names the events that would be in no season, and refuses a limit of 0.
- **Cost:** None.
- **Test:** `TestAMistakeIsNamedAndCanBePutRight` in internal/operate/console
