# An extension with its intervals out of order cancelled the event
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A `PUT` that listed the added hour first got 200, and the cut was gone.
- **Cause:** The span ran from the first listed interval to the last, and an empty span meant a cancel.
- **Fix:** Intervals are sorted by start, and overlapping ones get 400.
- **Test:** `TestIntervalsMayComeInAnyOrder` in internal/operate/openadr/events_test.go
