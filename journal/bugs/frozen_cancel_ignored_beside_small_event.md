# In a freeze, a cancel changed nothing beside a small event

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 189 kW were cut for two hours where 20 stood.
- **Cause:** Minutes in which any cut stood were excused whole.
- **Fix:** A recall holds its event's share of the promises. The reconciler adds turns in those minutes as far as the standing promise allows.
- **Test:** `TestSmallEventKeepsOnlyItsShareOfACancelledCut` in internal/decide/owner
