# Outlooks that are asked for side by side never finish

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** None of 24 runs of `rebound capacity` ended, where two batches of 12 did.
- **Cause:** A server kept 16 surveys, so each was dropped before its caller asked again.
- **Fix:** It keeps 65,536 figures, and drops only a survey that nobody waits for. Beyond that it refuses the newcomer.
- **Test:** `TestNoOutlookIsDroppedWhileItsCallerWaits` in internal/operate/backend
