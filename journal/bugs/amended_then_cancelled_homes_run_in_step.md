# Homes ran in step after an amendment and a cancel

- **Status:** fixed
- **Found by:** the independent test of the fixes to events
- **How it showed:** After 100 minutes of preheating, an event was put off and soon cancelled. The feeder reached 112% of its no-event peak.
- **Cause:** The first minutes of preheating count as harmless, and an amendment began them again.
- **Fix:** It keeps the time at which preheating began.
- **Test:** `TestAnAmendedEventsHomesAreStillPreheated` in internal/decide/owner
