# Of two who add one programme, the second replaces the first's terms

- **Status:** fixed
- **Found by:** reading the code
- **How it showed:** Both were told that they had added it.
- **Cause:** A name with no programme has no version that a caller can read, so the request had no condition.
- **Fix:** `"new": true`, which the console and the command line send. The server refuses it if the name is taken, and otherwise expects the name's present version.
- **Test:** `TestEveryDayCanBePaidForAndAnAccountAddsUp` in internal/operate/console
