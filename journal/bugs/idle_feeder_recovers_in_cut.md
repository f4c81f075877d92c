# A feeder that gave nothing recovered during the cut

- **Status:** fixed
- **Found by:** reading how a cut's ceiling is set
- **How it showed:** A section that was promised nothing for a second cut went on recovering from the first, and drew 425 W a home more than with no event.
- **Cause:** Only a cut that aimed at something lowered the ceiling.
- **Fix:** Any cut lowers it at least to the no-event load. Homes that must run for comfort still do.
- **Test:** `TestASectionThatGivesNothingDoesNotRecoverInTheCut` in internal/decide/planner
