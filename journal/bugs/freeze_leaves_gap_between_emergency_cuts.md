# A freeze leaves a gap between two emergency cuts

- **Status:** fixed
- **Found by:** a check of requests against the record
- **How it showed:** The first was shortened in a freeze of one minute. The second still began 40 minutes after its end.
- **Cause:** The gap was closed only at the revision, and a freeze refused that.
- **Fix:** From format 6 gaps are also closed when a freeze ends, and when an emergency cut is refused.
- **Test:** `TestAShedBeginsSoonerOnceWhatKeptItFromThatHasPassed` in internal/state/control
