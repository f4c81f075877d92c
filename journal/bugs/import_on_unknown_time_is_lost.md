# An import on an unknown time was confirmed and lost

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** While devices vetoed the time, an import of house meters got 200. It was gone once the clocks were mended.
- **Cause:** It was saved with models of the wrong time, which the correction leaves behind.
- **Fix:** An import waits, with 503, until the time is known, as a call does.
- **Test:** `TestNoImportIsConfirmedWhileTheTimeIsNotKnown` in internal/decide/owner
