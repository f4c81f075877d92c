# A `PUT` that brought an event forward to now got 200
- **Status:** fixed
- **Found by:** an outside check of 83ba994
- **How it showed:** Nobody was cut, and the later cut was extended.
- **Cause:** "Now" was read as the event's own start, however far ahead.
- **Fix:** It stands for that start only if the event was called with it, has begun, or begins within three minutes.
- **Test:** `TestOnlyTheEndOfAnEventChanges` in internal/operate/openadr/events_test.go
