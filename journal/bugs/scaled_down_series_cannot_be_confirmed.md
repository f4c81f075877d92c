# A series that was scaled down could not be confirmed in the console

- **Status:** fixed
- **Found by:** a trial of the console at 5446114d
- **How it showed:** "This has changed since it was shown", 31 times of 31.
- **Cause:** The servers held each peak to its figure by itself, so the dialog looked again first, and wanted the same text.
- **Fix:** The servers try a confirmed series whole, and call no peak unless each would get its figure. The dialogs for series, extensions and amendments just send their figures.
- **Test:** `TestNoPeakIsCalledIfOneWouldNotGetItsFigure` in internal/verify/sim/virtual, and `TestASeriesIsWhatItsDialogShows` in internal/operate/console
