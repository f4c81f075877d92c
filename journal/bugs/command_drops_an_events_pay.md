# `programme set` dropped an event from its season with no word
- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** New dates that left out an unpaid event took away its pay.
- **Cause:** Only the console looked for such events.
- **Fix:** The command names them and asks, unless `--yes` is given.
- **Test:** `TestAMistakeIsNamedAndCanBePutRight` in internal/operate/console/mistakes_test.go
