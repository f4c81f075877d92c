# A day that statements passed over is never paid for

- **Status:** fixed
- **Found by:** using the console of 5446114d
- **How it showed:** With the 1st to the 18th and the 20th issued, nothing warned of the 19th. A statement until the 19th's end was refused for overlapping the first.
- **Cause:** A period with no start began after the *latest* statement, or else at the season's start. Nothing looked for gaps.
- **Fix:** It begins after the statement before it. A dry run and the season's report list each skipped period that has events, with a button or a command that issues it. Later statements still do not take it in, since a period may be passed over on purpose, as while its rows are held.
- **Test:** `TestEveryDayCanBePaidForAndAnAccountAddsUp` in internal/operate/console
