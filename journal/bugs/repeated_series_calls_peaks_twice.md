# Repeating a series with its printed flags called each peak twice

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Four events were booked for two peaks.
- **Cause:** The printed `--start` flags were meant to replace the typed ones, and in a series they add to them.
- **Fix:** It prints `--exact-starts`, which replaces the whole list.
- **Test:** `TestThePrintedFlagsRebuildTheRequest` in internal/operate/cli
